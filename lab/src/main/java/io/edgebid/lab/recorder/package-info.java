/** A node's part of the run record, which the checker reads and the protocol never does. */
package io.edgebid.lab.recorder;
