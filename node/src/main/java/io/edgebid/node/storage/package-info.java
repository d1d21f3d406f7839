/** The write-ahead log, and the real and simulated disks beneath it. */
package io.edgebid.node.storage;
