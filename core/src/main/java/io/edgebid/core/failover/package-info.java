/**
 * Tasks that outlive their origin. They have a table of their own, which runs as a site without machines inside the leader of the
 * acting origin, and is stored by three witnesses instead of a log. See docs/failover.md and journal/site-failover.md.
 */
package io.edgebid.core.failover;
