/** The bodies, headers and limits of the HTTP API, shared by the server and its clients. */
package io.edgebid.api;
