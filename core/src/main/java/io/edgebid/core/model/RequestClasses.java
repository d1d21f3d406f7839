package io.edgebid.core.model;

import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.OpenRequest;
import io.edgebid.core.proto.RequestClass;
import java.util.EnumSet;
import java.util.List;

/** Sorts requests into the classes whose limits are separate, so that a flood of one class blocks no other. */
public final class RequestClasses {
    public static final List<RequestClass> ALL =
            List.copyOf(EnumSet.complementOf(EnumSet.of(RequestClass.UNRECOGNIZED)));

    private RequestClasses() {}

    public static RequestClass classifyRequest(ClientRequest request) {
        if (request.hasSubmit() || request.hasPutTask() || request.hasRevertTaskId()) {
            return RequestClass.REQUEST_CLASS_SUBMISSION;
        }
        if (request.hasShedTaskCount() || IdempotencyKeys.isDerived(request.getIdempotencyKey())) {
            return RequestClass.REQUEST_CLASS_SHED;
        }
        if (request.getDrain().hasDraining()
                || request.hasRemoveSiteId()
                || request.hasPutModelVersion()
                || request.hasDeleteModel()) {
            return RequestClass.REQUEST_CLASS_MAINTENANCE;
        }
        return request.hasOffloadTaskId() || request.hasRecallTaskId()
                ? RequestClass.REQUEST_CLASS_MOVE
                : RequestClass.REQUEST_CLASS_CONTROL;
    }

    /** Returns whether {@code request} is an offload or a recall. A task's row never has the request of a whole shed. */
    public static boolean isMove(OpenRequest request) {
        return request.getRequestClass() == RequestClass.REQUEST_CLASS_MOVE
                || request.getRequestClass() == RequestClass.REQUEST_CLASS_SHED;
    }

    /** Returns the plural noun for an error message. */
    public static String describeClass(RequestClass requestClass) {
        return switch (requestClass) {
            case REQUEST_CLASS_SUBMISSION -> "submissions";
            case REQUEST_CLASS_MOVE -> "offloads and recalls";
            case REQUEST_CLASS_SHED -> "sheds";
            case REQUEST_CLASS_MAINTENANCE -> "drains, site removals and changes of models";
            case REQUEST_CLASS_CONTROL, UNRECOGNIZED -> "cancels";
        };
    }
}
