/** What the parts of a site's leader share during one term: time, timers, the ledger and the output. */
package io.edgebid.core.leader;
