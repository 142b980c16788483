#include "app/ops/operations.h"

#include <mutex>
#include <random>

#include "app/ops/as_run_writer.h"
#include "app/ops/charts.h"
#include "app/ops/status_site.h"
#include "core/telemetry/telemetry.h"
#include "os/http/server.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr Duration kSnapshotEvery = 100ms;

/// One feed's telemetry, with what only the program knows added to it.
class FeedWatch {
 public:
  FeedWatch(Node& node, Lookups lookups, std::function<HostStatus()> read_host, AsRunWriter& writer)
      : read_host_(std::move(read_host)),
        writer_(writer),
        telemetry_(
            node.router(), [this, &node](LocalTime now) { return amend(node.status(now)); },
            std::random_device{}(), [this](NodeEntry entry) { keep(std::move(entry)); },
            std::move(lookups)) {
    node.attach(Channel::kTelemetry, telemetry_);
  }

  void stop(LocalTime now, Farewell farewell) { telemetry_.stop(now, farewell); }
  [[nodiscard]] bool has_ticked() const { return !telemetry_.status().name.empty(); }

  Snapshot snapshot(LocalTime now) {
    Snapshot snapshot{.taken_at = now,
                      .own = telemetry_.status(),
                      .lacks_playlist = host_.lacks_playlist,
                      .figures = host_.figures,
                      .cluster = telemetry_.snapshot(now),
                      .charts = charts_};
    charts_->add(snapshot);
    return snapshot;
  }

 private:
  NodeStatus amend(NodeStatus status) {
    if (read_host_) host_ = read_host_();
    std::ranges::copy(host_.troubles, std::back_inserter(status.troubles));
    if (auto trouble = writer_.trouble()) status.troubles.push_back(std::move(*trouble));
    if (host_.viewers) telemetry_.set_viewers(*host_.viewers);
    return status;
  }

  void keep(NodeEntry named) {
    if (named.entry.from <= UtcTime{}) named.entry.from = named.entry.to = utc_now();
    writer_.add(std::move(named));
  }

  std::function<HostStatus()> read_host_;
  AsRunWriter& writer_;
  HostStatus host_;
  std::shared_ptr<Charts> charts_ = std::make_shared<Charts>();
  Telemetry telemetry_;
};

}  // namespace

class Operations::State {
 public:
  State(const StatusSettings& settings, const std::filesystem::path& state_dir, Host& host)
      : host_(host),
        writer_(as_run_folder(state_dir), host.links().credentials()),
        site_(settings) {}

 private:
  friend class Operations;

  Address listen(const Address& address) {
    server_.emplace(address, [this](const HttpRequest& request) {
      std::unique_lock lock(mutex_);
      const Snapshots feeds = latest_;
      lock.unlock();
      return site_.answer(request, feeds, local_now());
    });
    return server_->address();
  }

  void publish(LocalTime now) {
    Snapshots fresh;
    const auto add = [&](Snapshot snapshot) {
      snapshot.default_feed = host_.links().credentials().certificate.feed;
      fresh.push_back(std::make_shared<const Snapshot>(std::move(snapshot)));
    };
    for (const Node* node : host_.feeds()) {
      if (FeedWatch& feed = *feeds_.at(node); feed.has_ticked()) add(feed.snapshot(now));
    }
    const auto add_closed = [&](std::string_view feed) {
      add({.taken_at = now, .own = host_.status(now, feed), .charts = std::make_shared<Charts>()});
    };
    for (const std::string& feed : host_.listed_feeds()) {
      if (host_.feed(feed) == nullptr) add_closed(feed);
    }
    if (fresh.empty()) add_closed({});
    const std::lock_guard lock(mutex_);
    latest_.swap(fresh);
  }

  Host& host_;
  AsRunWriter writer_;
  std::map<const Node*, std::unique_ptr<FeedWatch>> feeds_;
  LocalTime publish_at_ = kLongAgo;

  std::mutex mutex_;
  Snapshots latest_{std::make_shared<const Snapshot>()};
  /// Only the server's thread uses it.
  StatusSite site_;
  std::optional<HttpServer> server_;
};

Operations::Operations(const StatusSettings& settings, const std::filesystem::path& state_dir,
                       Host& host, EventSink& events)
    : state_(std::make_unique<State>(settings, state_dir, host)) {
  try {
    const Address address = state_->listen(settings.listen.value_or(kDefaultStatusAddress));
    const std::string url = "http://" + address.to_string() + "/";
    events.report({.name = "status_port", .message = "status at " + url, .fields = {{"url", url}}});
  } catch (const std::system_error& error) {
    if (settings.listen) throw;
    events.report({.name = "status_port",
                   .message = std::string("no status port (") + error.what() +
                              "); to have one, set [status] listen"});
  }
}

Operations::~Operations() = default;

void Operations::feed_opened(LocalTime /*now*/, Node& node, DestinationReaders destinations) {
  Lookups lookups = lookups_in(state_->host_, node.feed());
  lookups.take_deliveries = std::move(destinations.take_deliveries);
  state_->feeds_[&node] = std::make_unique<FeedWatch>(
      node, std::move(lookups), std::move(destinations.status), state_->writer_);
}

void Operations::feed_closing(LocalTime now, Node& node) {
  state_->feeds_.extract(&node).mapped()->stop(now, Farewell::kLeft);
}

void Operations::advance(LocalTime now) {
  if (!state_->server_ || now < state_->publish_at_) return;
  state_->publish_at_ = now + kSnapshotEvery;
  state_->publish(now);
}

void Operations::stop(LocalTime now) {
  for (const auto& [node, feed] : state_->feeds_) feed->stop(now, Farewell::kStopped);
}

}  // namespace lockstep
