# History, and how it settles

**Status:** in the core and the simulator. No node keeps history yet.
