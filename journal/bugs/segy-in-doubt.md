# SEG-Y files whose text or grid put their meaning in doubt were read

**Found by** model testers of 3db911ab, as leads. Each gave a wrong model with status 0, and is now refused with the option or byte that settles it.

| File | Cause | Test |
|---|---|---|
| Inlines and crosslines that are not at right angles | Only the steps along each axis were checked | `seismic.Models` |
| "UNITS: FEET" in the text alone, in a model or a shot | Only byte 3255 was read | `seismic.Models`, `migration.OddHeaders` |
| "MIGRATION DOMAIN: DEPTH", or "VERTICAL AXIS: TIME" beside "DOMAIN: DEPTH" | Any label of a domain counted, and no label of an axis | `seismic.Models` |

The text is not taken for the unit, since it may speak of the speeds alone, or of the coordinates.
