# On a cold network, witnesses outweighed the broken pairs

**Found by** the membership simulator, in seeds `101043444` and `105091164` of about 450,000.

**How it showed.** One host of 35 was cut from two others, while new routes took up to 4 s to open. One of the two healthy hosts lost a rank too.

**Cause.** The faulty host was in two broken pairs, and the healthy one in one. So small a lead could be overruled by [witnesses](../spreading-cut.md#a-second-design-witnesses), and the healthy host had missed 24 against 13.
But those routes were only slow. Both ends then miss most of their witnesses, and in a job of that size one host may have many more witnesses than another.

**Fix.** To outweigh a lead of one pair, an end must miss over three times as many witnesses as the other. Between ends that are in equally many pairs the rule is as it was.

**Tests.** `ColdNetwork.CostsNeitherOfTwoHostsThatAThirdIsCutFrom` failed in 4 of its 32 runs without the fix. Both seeds are tests too.

**Cost.** None that was measured. In a cut that spreads over a cold network, witnesses now seldom save a healthy host that is in more broken pairs than a faulty one.
