/** The gateway's HTTP listener: access, limits and routes. */
package io.edgebid.gateway.http;
