# streams-71: a retry wrote again what the lost attempt's orphan had written

The fix of [streams-51](streams-51.md) knew an attempt's output by the writer's eldest ancestor on its node. An orphan is its own, so its output counted as another frame's, stayed in the file, and was written again with status 0.

**Found by** [an independent reading of the late fixes](../readings/late-fixes.md).

A tenancy now names the need that it was granted to, and is inherited. A writer whose eldest ancestor is a tenant counts as that need.

Test: the case `retry-takes-back-what-an-orphan-wrote`. Cost: one more number in each tenant's image.
