/** The leader's part in large checkpoints: no record names a blob before two disks of the site have it. */
package io.edgebid.core.checkpoint;
