#include "app/viewers/viewer_service.h"

#include "app/viewers/programme.h"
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
  if (request.path.ends_with("/watch/"))
    return connection.reply(ReadyResponse::of(redirect_to_watch()));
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
  if (!selected.is_expected) return connection.reply(refusals().unknown_feed);
  if (target.file == "time") return tell_time(connection, selected);

  if (!connection.take_seat()) return;
  if (const ReadyResponse* file = watch_response(target.file, request, sharing)) {
    return connection.reply(*file);
  }
  if (selected.feeds.empty()) return connection.reply(refusals().unknown_feed);
  if (!target.programme.empty() || target.file == kMainPlaylist)
    return list_renditions(connection, request, target, selected, sharing);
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
  if (!due) return connection.reply(refusals().no_feed);
  const std::vector<Rendition> renditions = renditions_of(selected.feeds);
  std::vector<std::pair<std::string_view, const FeedDescription*>> offered;
  for (const Rendition& one : renditions) {
    if (one.standing != Rendition::Standing::kOffered) continue;
    offered.emplace_back(one.feed->name, &one.catalog->description);
  }
  connection.reply(time_response(*due, lineup_->access.delay, offered));
}

void ViewerService::list_renditions(HttpConnection& connection, const HttpRequest& request,
                                    const ViewerTarget& target, const Lineup::Selection& selected,
                                    Sharing sharing) {
  if ((target.file != "live.m3u8" && target.file != kMainPlaylist) || !target.sound.empty())
    return connection.reply(refusals().not_found);
  const std::string text = multivariant_playlist(renditions_of(selected.feeds), target,
                                                 request.parameter("soonest").has_value());
  connection.reply(text.empty() ? refusals().no_playlist : multivariant_response(text, sharing));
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
