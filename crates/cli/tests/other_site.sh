#!/bin/sh
# Stands for sbatch, squeue and scancel at a site with a banner, whose jobs go to the cluster `other` and wait there.
cd "$(dirname "$0")" && touch queue || exit
case "${0##*/} $*" in
"sbatch "*--parsable*)
    echo >>submitted && id=$(wc -l <submitted)
    for word; do
        case $word in --job-name=*) echo "$id|PENDING Priority|30:00|30:00|${word#*=}" >>queue ;; esac
    done
    printf 'Welcome to the site\n%s;other\nYou have 12 hours left\n' "$id"
    ;;
"squeue "*--clusters=other*) cat queue ;;
"scancel "*--clusters=other*) for word; do sed -i "/^$word|/d" queue; done ;;
esac
