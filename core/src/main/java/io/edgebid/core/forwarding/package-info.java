/** Carries client requests from any node to the site's leader. */
package io.edgebid.core.forwarding;
