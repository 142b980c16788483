#include "app/ops/status_site.h"

#include <fstream>
#include <sstream>

#include "app/ops/assessment.h"
#include "app/ops/metrics.h"
#include "app/ops/status_json.h"
#include "app/ops/web_files.h"
#include "app/ops/wording.h"
#include "os/net/file_descriptor.h"

namespace lockstep {
namespace {

constexpr Duration kFreshFor = 500ms;
/// Only the wall's own scripts run; the players fetch from edges and feed <video> through blobs.
constexpr std::string_view kContentPolicy =
    "default-src 'self'; connect-src *; media-src * blob:; worker-src blob:; img-src 'self' data:";

std::string read_player(const std::filesystem::path& path) {
  const std::ifstream file(path);
  checked(file ? 0 : -1, "[status] monitors need the player " + path.string());
  return (std::ostringstream() << file.rdbuf()).str();
}

std::string content_type(std::string_view name) {
  if (name.ends_with(".js")) return "text/javascript; charset=utf-8";
  return name.ends_with(".css") ? "text/css; charset=utf-8" : "text/html; charset=utf-8";
}

}  // namespace

StatusSite::StatusSite(const StatusSettings& settings) : monitors_(settings.monitors) {
  if (monitors_.empty()) return;
  players_["hls.js"] = read_player(settings.players / "hls.js/dist/hls.min.js");
  players_["mpegts.js"] = read_player(settings.players / "mpegts.js/dist/mpegts.js");
}

template <class Render>
HttpResponse StatusSite::serve(Page& page, const HttpRequest& request, LocalTime now,
                               Render render) {
  if (now - page.made_at >= kFreshFor) page = {.made_at = now, .plain = render()};
  if (request.header("accept-encoding").find("gzip") == std::string_view::npos) {
    return {.body = page.plain};
  }
  if (page.zipped.empty()) page.zipped = gzip(page.plain);
  return {.body = page.zipped, .headers = {{"Content-Encoding", "gzip"}}};
}

HttpResponse StatusSite::answer(const HttpRequest& request, const Snapshot& snapshot,
                                LocalTime now) {
  if (request.method != "GET" && request.method != "HEAD") {
    return {.status = 405, .body = "this port only shows\n", .headers = {{"Allow", "GET, HEAD"}}};
  }
  if (request.path == "/health") {
    if (const auto reason = unhealthy(snapshot, now))
      return {.status = 503, .body = *reason + '\n'};
    return {.body = std::string(state_name(snapshot.own.state)) + '\n'};
  }
  if (request.path != "/status.json" && request.path != "/metrics") return file(request.path);
  // An old picture of a healthy cluster is worse than none.
  if (frozen(snapshot, now)) return {.status = 503, .body = "the node's loop is not running\n"};

  if (request.path == "/metrics") {
    HttpResponse response = serve(metrics_, request, now, [&] { return metrics_text(snapshot); });
    response.content_type = "text/plain; version=0.0.4; charset=utf-8";
    return response;
  }
  HttpResponse response =
      serve(status_, request, now, [&] { return status_json(snapshot, monitors_); });
  response.content_type = "application/json";
  return response;
}

HttpResponse StatusSite::file(std::string_view path) const {
  const std::string_view name = path.size() <= 1 ? "index.html" : path.substr(1);
  std::optional<std::string_view> text = web_file(name);
  if (const auto player = players_.find(name); player != players_.end()) text = player->second;
  if (!text) return {.status = 404, .body = "try /, /status.json, /metrics or /health\n"};
  return {.content_type = content_type(name),
          .body = std::string(*text),
          .headers = {{"Content-Security-Policy", std::string(kContentPolicy)}}};
}

}  // namespace lockstep
