package io.edgebid.node.server;

import io.edgebid.node.config.ConfigFiles;
import io.edgebid.node.config.NodeConfig;
import io.edgebid.node.config.ResolvedConfig;
import io.edgebid.node.config.TokenFile;
import io.edgebid.node.config.UnitFile;
import io.edgebid.node.tls.PeerTls;
import java.io.IOException;

/**
 * The validated content of all of a node's files.
 *
 * @param digest see {@link ConfigFiles#computeDigest}
 * @param restartRequired the configuration file itself or the systemd unit differs from the one that the process started with
 */
record LoadedConfig(ResolvedConfig config, PeerTls tls, TokenFile tokens, String digest, boolean restartRequired) {
    static LoadedConfig load(ResolvedConfig config, String runningUnitDigest) throws IOException {
        NodeConfig.Tls files = config.declared().tls();
        TokenFile tokens = config.readTokens();
        PeerTls tls = PeerTls.load(
                config.settings().id(),
                config.resolvePath(files.authorityFile()),
                config.resolvePath(files.certificateFile()),
                config.resolvePath(files.privateKeyFile()));
        boolean restartRequired = !NodeConfig.read(config.file()).equals(config.declared())
                || !UnitFile.readDigest(config.file()).equals(runningUnitDigest);
        return new LoadedConfig(config, tls, tokens, config.listFiles().computeDigest(), restartRequired);
    }

    DataOwner toDataOwner() {
        return new DataOwner(config.settings().id(), tls.listCityIds());
    }
}
