# The exchange at each packet size and loss rate

[The work on packets](packets-in-a-step.md) has the designs, and [one estimator](one-estimator.md#results) the earlier figures.
