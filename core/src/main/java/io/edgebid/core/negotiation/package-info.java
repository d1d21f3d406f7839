/** The multi-round contract net: the origin's manager and each site's bidder. */
package io.edgebid.core.negotiation;
