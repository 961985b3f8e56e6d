# The Kubernetes recipe put the secret on a command line

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `kubernetes-secret-in-argv` found it among the arguments of `sed`.

**Cause and fix.** The recipe expanded the secret into the script of `sed`. That script now comes through a pipe.

**Test.** `schedulers.Kubernetes`: `test_the_command_that_applies_it_puts_the_secret_on_no_command_line`.

**Cost.** None.
