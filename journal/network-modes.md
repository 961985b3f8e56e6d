# The network modes

Each of the seventeen modes of the network path was switched off in turn, with the switches in commit `1979bb6`.
