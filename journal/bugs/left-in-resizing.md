# A lone rank with a file cannot grow, and cuts for no grid pass

**Found by** a model tester. Both are open, and neither changes a result.

**A job that has been shrunk to one rank cannot grow again**, if it has a declared file. A file that only the first of several ranks writes is taken for the job's own. With one rank, the vote cannot tell that from a file of each rank's, and refuses.
To trust every job that once had more ranks would be wrong for a file that is first opened later. The checkpoint would have to note which files were the job's own.

**`halyard resize --cuts 10,20x40` on a grid of 60x40** restarts the job and reports success, and the blocks stay even. The launchers know only a rank's first grid, and the cuts may be for one that is yet to be made.
