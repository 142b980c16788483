#include "lab/sim/wall.h"

#include <fmt/core.h>
#include <unistd.h>

#include <thread>

#include "app/status/charts.h"
#include "os/net/os_clock.h"

namespace lockstep::lab {

SimulatedWall::SimulatedWall(const Address& listen, TrueTime live_from, TrueTime hold_at)
    : live_from_(live_from), hold_at_(hold_at), server_(listen, [this](const HttpRequest& request) {
        std::unique_lock lock(mutex_);
        const Snapshots feeds = latest_;
        lock.unlock();
        if (feeds.empty()) return HttpResponse{.status = 503, .body = "no source is running\n"};
        return site_.answer(request, feeds, feeds.front()->taken_at);
      }) {
  fmt::print("The wall is at http://{}/\n", server_.address().to_string());
  std::fflush(stdout);
}

void SimulatedWall::show(TrueTime now, std::vector<FeedView> views) {
  Snapshots feeds;
  for (FeedView& view : views) {
    const auto charts =
        charts_.try_emplace(view.status.feed, std::make_shared<Charts>()).first->second;
    feeds.push_back(
        std::make_shared<const Snapshot>(Snapshot{.taken_at = LocalTime{now - kNodesStart},
                                                  .own = std::move(view.status),
                                                  .cluster = std::move(view.cluster),
                                                  .charts = charts}));
    charts->add(*feeds.back());
  }
  {
    const std::lock_guard lock(mutex_);
    latest_ = std::move(feeds);
  }
  if (now >= hold_at_) {
    fmt::print("Holding at {:.1f} s\n", to_seconds(now - kMeasuredStart));
    std::fflush(stdout);
    while (true) pause();
  }
  if (now >= live_from_) std::this_thread::sleep_for(shown_at_ + kViewsEvery - local_now());
  shown_at_ = local_now();
}

}  // namespace lockstep::lab
