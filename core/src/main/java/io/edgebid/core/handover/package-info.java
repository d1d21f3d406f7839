/** The two-phase commit that moves a task, on the origin's side and on the host's. */
package io.edgebid.core.handover;
