/** Runs tasks on one node for as long as their leases last. */
package io.edgebid.core.worker;
