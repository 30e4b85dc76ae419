package dev.penstock.server.api;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.TrustPolicy;
import dev.penstock.control.protocol.Hashes;
import dev.penstock.runtime.tls.Pem;
import dev.penstock.runtime.tls.TlsIdentity;
import dev.penstock.server.config.CertificateStore;
import dev.penstock.server.config.Credentials;
import dev.penstock.server.response.Documents;
import dev.penstock.server.response.Futures;
import dev.penstock.server.response.HttpProblem;
import io.javalin.http.HandlerType;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The rotation of certificates and of the administrator token. */
public final class CredentialEndpoints {
  private static final int MAX_BODY_BYTES = 1 << 20;
  private static final int MAX_SECRET_COUNT = 8;
  private static final Pattern SECRET =
      Pattern.compile("[!-~]{" + Credentials.MIN_TOKEN_LENGTH + ",256}");

  private final ControlClient control;
  private final Supplier<TlsIdentity> currentIdentity;
  private final Supplier<@Nullable String> fileError;

  /** {@code fileError} returns why the server does not use its current files, or null. */
  public CredentialEndpoints(
      ControlClient control,
      Supplier<TlsIdentity> currentIdentity,
      Supplier<@Nullable String> fileError) {
    this.control = control;
    this.currentIdentity = currentIdentity;
    this.fileError = fileError;
  }

  List<Endpoint> getEndpoints() {
    return List.of(
        Endpoint.get("/v1/certificates", Permission.READ, this::getCertificates),
        Endpoint.post("/v1/certificates", Permission.ADMINISTER, this::extendTrust),
        new Endpoint(
            HandlerType.PUT, "/v1/admin-secrets", Permission.ADMINISTER, this::putSecrets));
  }

  private void getCertificates(Call call) {
    TlsIdentity identity = currentIdentity.get();
    ObjectNode document =
        Documents.createObject()
            .put("server", identity.getName())
            .put("fingerprint", TlsIdentity.computeFingerprint(identity.getCertificate()))
            .put("expires", identity.getCertificate().getNotAfter().toInstant().toString());
    Documents.putStrings(
        document,
        "authorities",
        identity.getAuthorities().stream().map(TlsIdentity::computeFingerprint).toList());
    Documents.putStrings(
        document, "revoked", identity.getRevokedFingerprints().stream().sorted().toList());
    String error = fileError.get();
    call.sendJson(error == null ? document : document.put("error", error));
  }

  private void extendTrust(Call call) throws IOException {
    RequestObject body = call.readBody(MAX_BODY_BYTES, "authorities", "revoke");
    TlsIdentity identity = currentIdentity.get();
    List<String> authorities =
        readStrings(
                body,
                "authorities",
                text -> isAuthority(text, identity),
                "a list of this cluster's authorities, each as PEM text")
            .stream()
            .map(text -> Pem.formatCertificates(Pem.parseCertificates(text)))
            .toList();
    TrustPolicy addition =
        new TrustPolicy(
            authorities,
            readStrings(
                body,
                "revoke",
                text -> text.matches("[0-9a-f]{64}"),
                "a list of SHA-256 fingerprints, each of 64 lowercase hexadecimal digits"));
    if (CertificateStore.applyPolicy(identity, addition).isRevoked(identity.getCertificate())) {
      throw new HttpProblem(
          409,
          "Server "
              + identity.getName()
              + " still uses a certificate that this would revoke; rotate it first");
    }
    runCommand(call, new AdminCommand.ExtendTrust(addition));
  }

  private void putSecrets(Call call) throws IOException {
    RequestObject body = call.readBody(MAX_BODY_BYTES, "secrets");
    // The error must not repeat the value.
    List<String> secrets =
        body.getValue("secrets", _ -> true, "a list of strings")
            .valueStream()
            .map(secret -> secret.stringValue(""))
            .toList();
    if (secrets.isEmpty()
        || secrets.size() > MAX_SECRET_COUNT
        || !secrets.stream().allMatch(SECRET.asMatchPredicate())) {
      throw new HttpProblem(
          400,
          "Expected secrets to list 1 to %d strings, each of %d to 256 printable ASCII characters without spaces"
              .formatted(MAX_SECRET_COUNT, Credentials.MIN_TOKEN_LENGTH));
    }
    runCommand(
        call,
        new AdminCommand.SetAdminSecrets(secrets.stream().map(Hashes::computeSha256).toList()));
  }

  private void runCommand(Call call, AdminCommand command) {
    Futures.awaitResult(control.runCommand(call.token().name(), command));
    call.sendJson(Documents.createObject().put("committed", true));
  }

  private static List<String> readStrings(
      RequestObject body, String name, Predicate<String> isValid, String expected) {
    if (!body.has(name)) {
      return List.of();
    }
    return body.getValue(
            name,
            list ->
                list.isArray()
                    && list.valueStream().allMatch(value -> isValid.test(value.stringValue(""))),
            expected)
        .valueStream()
        .map(JsonNode::stringValue)
        .toList();
  }

  private static boolean isAuthority(String text, TlsIdentity identity) {
    try {
      return Pem.parseCertificates(text).stream()
          .allMatch(authority ->
              authority.getBasicConstraints() >= 0
                  && TlsIdentity.getClusterId(authority).equals(identity.getClusterId()));
    } catch (IllegalArgumentException _) {
      return false;
    }
  }
}
