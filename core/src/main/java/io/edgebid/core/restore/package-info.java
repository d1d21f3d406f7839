/** When a task that a site has admitted will be ready there: each device loads models and restores states in turn. */
package io.edgebid.core.restore;
