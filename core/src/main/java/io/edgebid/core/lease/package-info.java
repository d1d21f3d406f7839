/** Worker leases and site leases, which fence an owner that has become unreachable. */
package io.edgebid.core.lease;
