# The slowest repair

## The questions for real machines

1. At 0.1% loss, what share of the clean rate is left, before and after? Does a network's own loss act like that of a socket filter?
2. Do batches for each neighbouring host gain with strips as small as rounded ones?
