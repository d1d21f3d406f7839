/** Fetches a model's image and artifacts once for each site, and plans its container. */
@org.jspecify.annotations.NullMarked
package io.edgebid.node.executor.image;
