package io.homeward.operations.console;

import com.google.common.io.Files;
import com.google.common.io.Resources;
import io.homeward.operations.OperationsContext;
import io.homeward.operations.api.AdminException;
import io.homeward.operations.http.AdminRouter;
import io.homeward.operations.http.HttpReply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** The web console: its static files, and the API methods that only it uses. */
public final class Console {
  private static final List<String> ASSET_NAMES =
      List.of(
          "api.js",
          "console.css",
          "demo.js",
          "elements.js",
          "format.js",
          "history.js",
          "location.js",
          "main.js",
          "overview.js",
          "standbys.js",
          "subscribers.js",
          "usage.js");

  private Console() {}

  /**
   * Adds the console to the admin port. Only its demo needs an admin key; the rest also takes a
   * monitoring key.
   */
  public static void registerRoutes(AdminRouter router, OperationsContext context) {
    router.addPage(
        "/",
        () -> loadAsset("index.html"),
        () -> loadAsset("unconfirmed.html").withStatusCode(AdminException.UNAVAILABLE));
    router.addMonitoringPage("/monitoring", () -> loadAsset("index.html"));
    ASSET_NAMES.forEach(name -> router.addPage("/console/" + name, () -> loadAsset(name)));
    router.addMethod(
        UploadActivityCollector.METHOD, _ -> UploadActivityCollector.collectReport(context));
    router.permitMonitoring(UploadActivityCollector.METHOD);
    router.addMethodWithCaller(Demo.METHOD, new Demo(context)::prepareUrls);
  }

  private static HttpReply loadAsset(String name) {
    String subtype = name.endsWith(".js") ? "javascript" : Files.getFileExtension(name);
    try {
      byte[] content = Resources.toByteArray(Resources.getResource(Console.class, name));
      return new HttpReply(HttpReply.OK, "text/" + subtype + "; charset=utf-8", content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
