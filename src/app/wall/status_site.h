// Answers the status port's requests: the wall, its JSON pages, /metrics and /health. The pages of
// one feed take ?feed=NAME, and without it show the default feed, or else the first.
#pragma once

#include <map>

#include "app/config/status_settings.h"
#include "app/status/excerpt.h"
#include "app/status/match_board.h"
#include "app/status/overview.h"
#include "app/status/snapshot.h"
#include "os/http/message.h"

namespace lockstep {

class StatusSite {
 public:
  explicit StatusSite(const StatusSettings& settings);

  HttpResponse answer(const HttpRequest& request, const Snapshots& feeds, LocalTime now);

 private:
  /// With a thousand nodes a page is worth making only once for all who watch.
  struct Page {
    LocalTime made_at = kLongAgo;
    std::string plain;
    std::string zipped;
  };

  /// `key` tells the pages of one path and query apart.
  HttpResponse serve(const HttpRequest& request, const std::string& key, LocalTime now,
                     const std::function<std::string()>& render);
  HttpResponse feed_page(const HttpRequest& request, const Snapshots& feeds, const Snapshot& feed,
                         const Excerpt& excerpt, LocalTime now);
  [[nodiscard]] HttpResponse thumbnail(const HttpRequest& request, const Snapshots& feeds) const;
  [[nodiscard]] Json overview(const Snapshots& feeds, bool own_only, const Excerpt& excerpt) const;
  [[nodiscard]] bool is_token(std::string_view offered) const;
  [[nodiscard]] HttpResponse wall_file(const HttpRequest& request) const;
  [[nodiscard]] bool may_see_tokens(const HttpRequest& request) const;
  [[nodiscard]] static HttpResponse file(std::string_view path);

  StatusSettings settings_;
  std::map<std::string, Page> pages_;
  OtherPorts others_;
  MatchBoard board_;
};

}  // namespace lockstep
