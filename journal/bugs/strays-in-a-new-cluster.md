# Tasks ran twice in a new cluster, without any fault

**What happened.** A new bank ignores batches until the others have vouched for it. It then closed the link to have them sent again. For a moment it looked down, so
a task that one of its workers had borrowed was run anew elsewhere, and the first run went on as a stray. The answer was right, but a stray needs a fault.

**What found it.** 16 of 40,000 seeds with `--removals`, all within the first second: "P1: a task ran after its job was done".

**The fix.** The bank asks for the batches with a message, and the link stays. 20,000 seeds then passed.
