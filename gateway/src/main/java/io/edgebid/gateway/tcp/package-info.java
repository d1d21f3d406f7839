/** Relays TCP connections to tasks, through another site's gateway where they leave the site. */
package io.edgebid.gateway.tcp;
