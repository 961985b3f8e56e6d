# The last check of the promises
