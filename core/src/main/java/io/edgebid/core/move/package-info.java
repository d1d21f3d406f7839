/**
 * The pure function that decides every move of a task, {@link io.edgebid.core.move.TaskReconciler#reconcileTask}, and its
 * types. It knows no row, message or clock. A spec and three enums are the only generated types in it, as immutable values.
 */
package io.edgebid.core.move;
