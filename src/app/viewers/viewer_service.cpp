#include "app/viewers/viewer_service.h"

namespace lockstep {

void ViewerService::handle_request(HttpConnection& connection, const HttpRequest& request) {
  if (request.method == "OPTIONS") return connection.reply(preflight_);
  if (request.method != "GET" && request.method != "HEAD") {
    return connection.reply_and_close(refusal(405, "Use GET."));
  }
  const ViewerTarget target = ViewerTarget::of(request);
  if (!lineup_->access.admits(target.token)) {
    unauthorized_.add();
    return connection.reply_and_close(refusal(
        401, "Give a valid token, as in /TOKEN/live.m3u8 or \"Authorization: Bearer TOKEN\"."));
  }
  const auto feed = lineup_->feeds.find(target.feed);
  if (feed == lineup_->feeds.end()) return connection.reply(refusals().unknown_feed);

  const auto& [name, served] = *feed;
  if (!target.is_monitor) connection.take_place(served->viewers.place());
  const bool by_token = target.token_is_in_header && !lineup_->access.open;
  FeedService& service = feeds_.try_emplace(name, served).first->second;
  service.handle_request(connection, request, target,
                         by_token ? Sharing::kByToken : Sharing::kByUrl);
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
