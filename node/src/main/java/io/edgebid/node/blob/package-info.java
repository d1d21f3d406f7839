/** One node's part in large checkpoints: their files, their transfer between nodes, their repair and their deletion. */
package io.edgebid.node.blob;
