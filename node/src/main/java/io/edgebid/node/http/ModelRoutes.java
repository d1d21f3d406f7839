package io.edgebid.node.http;

import com.google.protobuf.ByteString;
import io.edgebid.api.ApiLimits;
import io.edgebid.api.ModelListing;
import io.edgebid.api.Sha256;
import io.edgebid.api.json.Json;
import io.edgebid.core.model.ModelVersions;
import io.edgebid.core.proto.ModelVersion;
import io.edgebid.core.proto.ModelVersionList;
import io.edgebid.node.config.ProcessExecutorConfig.Model;
import io.netty.handler.codec.http.HttpMethod;
import java.util.HexFormat;

/** Adds models to a site. That runs code on its machines, so it takes the highest role. */
public final class ModelRoutes {
    private static final int VERSION_BYTES = 8;

    private ModelRoutes() {}

    static void addRoutes(Router router) {
        router.addLeaderRoute(HttpMethod.GET, "/v1/models", (_, call) -> call.setListModels(true));
        router.addLeaderRoute(HttpMethod.PUT, "/v1/models/{name}", (request, call) -> {
            Model model = request.parseBody(Model.class);
            call.setPutModelVersion(ApiRequest.validateInput(() -> createVersion(request.parseId(), model)));
        });
        router.addLeaderRoute(
                HttpMethod.DELETE, "/v1/models/{name}", (request, call) -> call.setDeleteModel(request.parseId()));
    }

    /** Throws {@link IllegalArgumentException} for a model that the API does not take. */
    public static ModelVersion createVersion(String name, Model model) {
        if (!name.matches("\\w[\\w./:-]{0,127}")) {
            throw new IllegalArgumentException(
                    "a model's name must have 1 to 128 ASCII letters, digits and, after the first, _./:-, got " + name);
        }
        model.checkPortable("model " + name);
        byte[] definition = Json.toBytes(model);
        ApiLimits.checkRange("the bytes of model " + name, definition.length, 0, ModelVersions.MAX_DEFINITION_BYTES);
        return ModelVersion.newBuilder()
                .setId(name + "@"
                        + HexFormat.of().formatHex(Sha256.createDigest().digest(definition), 0, VERSION_BYTES))
                .setDefinitionBytes(ByteString.copyFrom(definition))
                .addAllSources(model.listSources())
                .build();
    }

    static ModelListing toListing(ModelVersionList list) {
        return new ModelListing(list.getVersionsList().stream()
                .map(view -> new ModelListing.Version(
                        ModelVersions.getName(view.getId()),
                        view.getId().substring(view.getId().lastIndexOf('@') + 1),
                        view.getCurrent(),
                        view.getInUse(),
                        view.getReadyMachineCount(),
                        view.getFetchingMachineCount(),
                        view.getFailedMachineCount(),
                        ApiConversions.emptyToNull(view.getFetchError())))
                .toList());
    }
}
