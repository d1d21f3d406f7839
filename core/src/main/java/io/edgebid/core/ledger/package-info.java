/** A site's replicated state and its one admission check. */
package io.edgebid.core.ledger;
