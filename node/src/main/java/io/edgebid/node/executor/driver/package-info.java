/** The ways to turn a model into confined processes. */
package io.edgebid.node.executor.driver;
