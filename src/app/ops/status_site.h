#pragma once

#include <map>
#include <memory>

#include "app/ops/settings.h"
#include "app/ops/snapshot.h"
#include "os/http/message.h"

namespace lockstep {

/// Answers the status port's requests: the wall, /status.json, /metrics and /health.
class StatusSite {
 public:
  /// Throws if there are monitors and their players cannot be read.
  explicit StatusSite(const StatusSettings& settings);

  HttpResponse answer(const HttpRequest& request, const Snapshot& snapshot, LocalTime now);

 private:
  /// With a thousand nodes a page is worth making only once for all who watch.
  struct Page {
    LocalTime made_at = kLongAgo;
    std::string plain;
    std::string zipped;
  };

  template <class Render>
  static HttpResponse serve(Page& page, const HttpRequest& request, LocalTime now, Render render);
  [[nodiscard]] HttpResponse file(std::string_view path) const;

  std::vector<Monitor> monitors_;
  std::map<std::string, std::string, std::less<>> players_;
  Page status_;
  Page metrics_;
};

}  // namespace lockstep
