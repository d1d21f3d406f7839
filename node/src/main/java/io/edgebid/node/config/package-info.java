/** The files that configure a node. */
package io.edgebid.node.config;
