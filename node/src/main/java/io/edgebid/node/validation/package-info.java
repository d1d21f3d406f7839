/** The boundary at which a frame from a newer or faulty node becomes well-formed input for the core. */
package io.edgebid.node.validation;
