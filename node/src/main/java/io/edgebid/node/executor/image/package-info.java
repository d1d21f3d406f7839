@org.jspecify.annotations.NullMarked
package io.edgebid.node.executor.image;
