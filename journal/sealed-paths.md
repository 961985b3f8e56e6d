# Sealed paths

One bit that was flipped between two hosts, with TCP's checksum still right, gave a wrong result with status 0.
So a connection's bytes now travel as records, each checked before anything in it is used. `src/seal/record.h` has the layout.
