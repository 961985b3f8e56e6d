# Where a restart and a save spend their time

## The question for real machines

On 440 two-core machines a save was committed after 2 s, and a killed rank cost 2.3 s or more. [Those misses followed the load on a core](full-size.md), and we do not know which waits they are.
One machine cannot say: hundreds of launchers that share its cores have one scheduler and no network. So we ask 100 two-core machines, the fewest on which a collective call's tree is as deep as on 440:
with four ranks on each and with eight, how long is each stage of a save, a kill, a silent loss and a notice? And would launchers that are scheduled ahead of the ranks shorten them?
