# taken-tcp-port-downs-relay

**Found** by a review of the design, and shown on real processes by an independent check.

**How it showed.** A plan gave a relay a `tcp_listen` that another program had. After `restart --host` it failed at 23 of 23 starts, and no plan could reach it.

**Cause.** The keys that wait for a restart were listed in five places. The two that make the settings to go back to lacked `tcp_listen`, so those had the bad port too.

**Fix.** All five read [one table](../../src/app/config/setting_table.cpp). A test asks the reader which keys it knows, and demands a row for each.

`ConfigTest.WhatWaitsForARestartIsNeitherInForceNorInTheFallback` and `tests/cases/suspects/taken-tcp-port-downs-relay.py` show it.
