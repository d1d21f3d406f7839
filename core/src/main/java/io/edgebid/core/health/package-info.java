/** Where tasks have failed, and which machines and slots are chosen last. */
package io.edgebid.core.health;
