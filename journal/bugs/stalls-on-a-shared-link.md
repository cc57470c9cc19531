# Jobs stall while sixteen workers fill one link

**Found by** the outside check, in `links-shared-faults` at 304a1137. **It is open.**

**How it showed.** Two jobs ran nothing for 6.0 and 6.9 s. Fourteen more runs at once on 32 cores all passed, with longest stalls of 1.1 to 4.8 s. One on three cores had 1.3 s. The next whole run, at 33aabc14, failed again with 6.0 and 7.3 s, and job 108347261272 was hit both times.

**What we know.** In the worst of those fourteen, a job of tiny tasks ran on one worker, and then waited for 4.8 s. The last fault had ended over 20 s before, so none is needed.

**A guess, not shown.** The link drops what it cannot carry within 20 ms, and TCP doubles its wait after each loss in a row. Five make 6.2 s.
Each worker's share is 0.6 MB/s, which is below P5's floor. The check holds it to 5 s all the same, and we have left that so.
