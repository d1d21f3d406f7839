/** Which models the free memory of a site's machines keeps loaded. */
package io.edgebid.core.cache;
