package dev.penstock.server.api;

import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import java.io.IOException;

/** One authenticated call of the API. */
record Endpoint(
    HandlerType method,
    String path,
    Permission permission,
    Action action,
    Permission dryRunPermission) {
  Endpoint(HandlerType method, String path, Permission permission, Action action) {
    this(method, path, permission, action, permission);
  }

  /** Answers a call, on a virtual thread that may block. */
  @FunctionalInterface
  interface Action {
    void handleCall(Call call) throws IOException;
  }

  static Endpoint get(String path, Permission permission, Action action) {
    return new Endpoint(HandlerType.GET, path, permission, action);
  }

  static Endpoint post(String path, Permission permission, Action action) {
    return new Endpoint(HandlerType.POST, path, permission, action);
  }

  /** Returns this endpoint for an action that changes nothing with {@code ?dryRun=true}. */
  Endpoint withDryRunPermission(Permission newPermission) {
    return new Endpoint(method, path, permission, action, newPermission);
  }

  Permission selectPermission(Context context) {
    return "true".equals(context.queryParam("dryRun")) ? dryRunPermission : permission;
  }
}
