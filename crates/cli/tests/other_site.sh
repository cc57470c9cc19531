#!/bin/sh
# Stands for sbatch, squeue and scancel at a site whose jobs go to the cluster `other` and wait there.
# The script `answer` beside it is what sbatch does once it has made the job `$id`.
cd "$(dirname "$0")" && touch queue || exit
case "${0##*/} $*" in
"sbatch "*--parsable*)
    echo >>submitted && id=$(wc -l <submitted)
    for word; do
        case $word in --job-name=*) echo "$id|PENDING Priority|30:00|30:00|${word#*=}" >>queue ;; esac
    done
    . ./answer
    ;;
"squeue "*--clusters=home,other*) printf 'CLUSTER: home\n\nCLUSTER: other\n' && cat queue ;;
"squeue "*--clusters=other*) echo 'CLUSTER: other' && cat queue ;;
"scancel "*--clusters=other*) for word; do sed -i "/^$word|/d" queue; done ;;
esac
