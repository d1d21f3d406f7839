/** An asynchronous client of the HTTP API that fails over between the nodes of a site. */
package io.edgebid.client;
