# Bugs of relays, rejoining and the tools that have had no attempt

**Found by** model testers of 3db911ab and of its fixes. The causes come from reading the code.

| Script | What happens | Cause |
|---|---|---|
| `python-rejoin-uses-up-ulimit-v` | A rejoin lacks addresses | Python keeps each incarnation's heap mapped |
