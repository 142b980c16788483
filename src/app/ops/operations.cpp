#include "app/ops/operations.h"

#include <mutex>

#include "app/ops/record_file.h"
#include "app/ops/record_writer.h"
#include "app/ops/status_site.h"
#include "core/telemetry/telemetry.h"
#include "os/http/server.h"
#include "os/net/os_clock.h"

namespace lockstep {

class Operations::State : public Telemetry {
 public:
  State(const StatusSettings& settings, const std::filesystem::path& state_dir, Node& node,
        std::uint64_t seed, HostReader read_host)
      : Telemetry(
            node.router(), [this, &node](LocalTime now) { return amend(node.status(now)); }, seed,
            [this](SiteEntry entry) { record(std::move(entry)); }),
        read_host_(std::move(read_host)),
        record_(record_folder(state_dir)),
        site_(settings) {}

  void listen(const Address& address) {
    server_.emplace(address, [this](const HttpRequest& request) {
      const auto snapshot = latest();
      return site_.answer(request, *snapshot, local_now());
    });
  }
  [[nodiscard]] Address address() const { return server_->address(); }

  void tick(LocalTime now) override {
    Telemetry::tick(now);
    if (!server_) return;
    auto fresh = std::make_shared<const Snapshot>(
        Snapshot{now, status(), figures_, snapshot(now), lacks_playlist_});
    const std::lock_guard lock(mutex_);
    latest_.swap(fresh);
  }

 private:
  NodeStatus amend(NodeStatus status) {
    HostStatus host = read_host_ ? read_host_() : HostStatus{};
    std::ranges::move(host.troubles, std::back_inserter(status.troubles));
    if (auto trouble = record_.trouble()) status.troubles.push_back(std::move(*trouble));
    if (host.viewers) set_viewers(*host.viewers);
    figures_ = std::move(host.figures);
    lacks_playlist_ = host.lacks_playlist;
    return status;
  }

  void record(SiteEntry named) {
    if (named.entry.from <= UtcTime{}) named.entry.from = named.entry.to = utc_now();
    record_.add(std::move(named));
  }

  std::shared_ptr<const Snapshot> latest() {
    const std::lock_guard lock(mutex_);
    return latest_;
  }

  HostReader read_host_;
  std::vector<Figure> figures_;
  bool lacks_playlist_ = false;
  RecordWriter record_;

  std::mutex mutex_;
  std::shared_ptr<const Snapshot> latest_ = std::make_shared<Snapshot>();
  /// Only the server's thread uses it.
  StatusSite site_;
  std::optional<HttpServer> server_;
};

Operations::Operations(const StatusSettings& settings, const std::filesystem::path& state_dir,
                       Node& node, EventSink& events, std::uint64_t seed, HostReader read_host)
    : state_(std::make_unique<State>(settings, state_dir, node, seed, std::move(read_host))) {
  try {
    state_->listen(settings.listen.value_or(kDefaultStatusAddress));
    const std::string url = "http://" + state_->address().to_string() + "/";
    events.report({.name = "status_port", .message = "status at " + url, .fields = {{"url", url}}});
  } catch (const std::system_error& error) {
    if (settings.listen) throw;
    events.report({.name = "status_port",
                   .message = std::string("no status port (") + error.what() +
                              "); to have one, set [status] listen"});
  }
  node.attach(Channel::kTelemetry, *state_);
}

Operations::~Operations() = default;

void Operations::stop(LocalTime now) { state_->stop(now); }

}  // namespace lockstep
