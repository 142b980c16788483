#include "app/viewers/viewer_service.h"

#include <fmt/format.h>

#include "os/net/os_clock.h"

namespace lockstep {
namespace {

/// How long a proxy may go on serving a token that has been taken out of the file.
constexpr std::chrono::seconds kCacheAccess = 10s;

}  // namespace

void ViewerService::handle_request(HttpConnection& connection, const HttpRequest& request) {
  if (request.method == "OPTIONS") return connection.reply(preflight_);
  if (request.method != "GET" && request.method != "HEAD") {
    return connection.reply_and_close(refusal(405, "Use GET."));
  }
  const ViewerTarget target = ViewerTarget::of(request);
  // A request can come before this thread has been woken for a change.
  const std::shared_ptr<const Lineup> lineup = shared_.get();
  const Lineup::Selection selected = lineup->select(target);
  const UtcTime date = selected.date(local_now()).value_or(utc_now());
  const UtcTime until = lineup->access.admits_until(target.token, selected.names);
  if (until <= date) {
    unauthorized_.add();
    return connection.reply_and_close(refusal(
        401, "Give a valid token, as in /TOKEN/live.m3u8 or \"Authorization: Bearer TOKEN\"."));
  }
  const bool by_token = target.token_is_in_header && !lineup->access.open;
  const Sharing sharing = by_token ? Sharing::kByToken : Sharing::kByUrl;
  if (target.file == "access") {
    const auto left =
        std::chrono::floor<std::chrono::seconds>(std::min(until, date + kCacheAccess) - date);
    return connection.reply(access_response(sharing, left));
  }
  if (selected.feeds.empty()) return connection.reply(refusals().unknown_feed);
  if (target.file == "time") return tell_time(connection, selected);

  if (!connection.take_seat()) return;
  if (const ReadyResponse* file = watch_response(target.file, request, sharing)) {
    return connection.reply(*file);
  }
  if (!target.programme.empty()) return list_renditions(connection, target, selected, sharing);
  const std::shared_ptr<const ServedFeed>& served = selected.feeds.front();
  if (!target.is_monitor) {
    connection.take_place(served->viewers.place());
    if (!served->was_asked) served->was_asked = true;
  }
  FeedService& service = feeds_.try_emplace(served->name, served).first->second;
  service.handle_request(connection, request, target, sharing, until);
}

void ViewerService::tell_time(HttpConnection& connection, const Lineup::Selection& selected) const {
  const std::optional<UtcTime> due = selected.due(local_now());
  connection.reply(due ? time_response(*due, lineup_->access.delay) : refusals().no_feed);
}

void ViewerService::list_renditions(HttpConnection& connection, const ViewerTarget& target,
                                    const Lineup::Selection& selected, Sharing sharing) {
  if (target.file != "live.m3u8") return connection.reply(refusals().not_found);
  std::string renditions;
  for (const auto& feed : selected.feeds) {
    const std::shared_ptr<const Catalog> catalog = feed->copy().catalog;
    if (catalog->reach == PlaylistReach::kNotYet) continue;
    renditions += fmt::format("#EXT-X-STREAM-INF:BANDWIDTH={}\n{}../../feeds/{}/{}live.m3u8\n",
                              catalog->peak_bps(), target.is_monitor ? "../" : "", feed->name,
                              target.is_monitor ? "~monitor/" : "");
  }
  connection.reply(renditions.empty() ? refusals().no_playlist
                                      : multivariant_response("#EXTM3U\n" + renditions, sharing));
}

void ViewerService::handle_wake(LocalTime now) {
  follow_lineup();
  for (auto& [name, service] : feeds_) service.handle_wake(now);
  std::erase_if(feeds_, [](const auto& entry) { return entry.second.idle(); });
}

void ViewerService::follow_lineup() {
  const std::shared_ptr<const Lineup> newest = shared_.get();
  if (std::exchange(lineup_, newest) == newest) return;
  for (auto entry = feeds_.begin(); entry != feeds_.end();) {
    auto& [name, service] = *entry;
    const auto feed = lineup_->feeds.find(name);
    const bool is_served = feed != lineup_->feeds.end() && feed->second == service.served();
    service.keep_admitted(is_served ? lineup_->access : ViewerAccess{});
    entry = is_served ? std::next(entry) : feeds_.erase(entry);
  }
}

}  // namespace lockstep
