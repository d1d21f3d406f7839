/** Assembles and starts a gateway. */
package io.edgebid.gateway;
