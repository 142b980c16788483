#pragma once

// Admits the viewers of one thread, and passes each to the service of its feed. A feed has one only
// while this thread has viewers of it, so feeds that nobody watches cost the thread nothing.

#include "app/viewers/feed_service.h"
#include "app/viewers/lineup.h"

namespace lockstep {

class ViewerService final : public HttpService {
 public:
  explicit ViewerService(const SharedLineup& shared) : shared_(shared), lineup_(shared.get()) {}

  void handle_request(HttpConnection& connection, const HttpRequest& request) override;
  void handle_wake(LocalTime now) override;

  [[nodiscard]] const Tally& unauthorized() const { return unauthorized_; }

 private:
  void tell_time(HttpConnection& connection, const Lineup::Selection& selected) const;
  static void list_renditions(HttpConnection& connection, const HttpRequest& request,
                              const ViewerTarget& target, const Lineup::Selection& selected,
                              Sharing sharing);
  void follow_lineup();

  const SharedLineup& shared_;
  std::shared_ptr<const Lineup> lineup_;
  /// By the name in the lineup.
  std::map<std::string, FeedService, std::less<>> feeds_;
  Tally unauthorized_;
  const ReadyResponse preflight_ = ReadyResponse::of(preflight());
};

}  // namespace lockstep
