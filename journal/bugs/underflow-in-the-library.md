# A program that trapped underflow died in the library

**Found by** a model tester of 3db911ab, whose part was `core`, with `underflow-trap-kills-init`.

**Cause.** The estimate of loss decays by `exp(-age / 1.5 s)`, and its first age is the machine's uptime.

**Fix.** The exponent is bounded. It is the library's only call of `exp`, `pow` or `log`.

**Test.** `LossEstimatorArithmetic.RaisesNoExceptionAfterAnySilence`. **Cost.** None.
