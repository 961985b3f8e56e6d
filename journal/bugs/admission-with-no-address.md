# An admission with no address crashed its readers

**Found by** the developers, who had listed it by `1ca4a8b`.

**How it showed.** By reading (K17). Connecting to such an endpoint divides by its number of addresses. Sending the datagram takes the job's secret.

**Fix.** `Datagram::parse` refuses it, as it does any other field that is out of range. It costs nothing.

**Test.** `Datagram.IsRefusedIfAnyFieldIsOutOfRange`.
