# A table was freed because the home of the draft around it had been written off

**What happened.** A task was lent a draft, and took a reference out of it. Its worker needed no share for that, since an outer table keeps the inner ones. But the draft's home was
written off before the draft was saved. The first bank, as its heir, said that it had taken the list of references, and kept none of them. The inner table, whose home was live, was freed under the borrower.

**What found it.** One simulator seed in 48,000, as a commit that named a table of which its worker had no share.

**The fix.** The heir holds such references back, like those of any other loss, until every worker has cleared the loans of that time. Reading the code for the same class showed a second way: a renewal gave a
branch a later epoch, while only the epoch kept what it had reached inside a lost table. A branch that has reached any table besides those of its first task is no longer renewed.
