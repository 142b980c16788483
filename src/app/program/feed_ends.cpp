#include "app/program/feed_ends.h"

#include "os/net/scheduling.h"

namespace lockstep {

FeedEnds::FeedEnds(const Config& config, HelperThreads& helpers, EventSink& log)
    : helpers_(helpers), log_(log) {
  if (config.viewers) viewers_.emplace(*config.viewers);
  if (config.role() == Role::kEdge && usable_cores() > 1) backup_.emplace(config.realtime);
  add(config);
}

FeedEnds::~FeedEnds() {
  for (const std::future<void>& closing : closing_) closing.wait();
}

FeedEnds::Ends::~Ends() {
  if (next_input.valid()) next_input.get().reset();
}

void FeedEnds::add(const Config& config) {
  // Taking [viewers] out of the file shuts everyone out at once, though the port stays open.
  if (viewers_) viewers_->set_access(config.viewers.value_or(ViewerSettings{}).access);
  const std::string& set = config.credentials.certificate.feed;
  for (const FeedConfig& feed : config.feeds) {
    const std::string& name = feed.settings.name;
    std::unique_ptr<Ends>& ends = feeds_[name];
    if (!ends) {
      ends = std::make_unique<Ends>(FeedEvents(log_, name));
      if (config.role() == Role::kEdge) {
        ends->destinations.emplace(ends->events, backup_ ? &*backup_ : nullptr);
      }
    }
    ends->set_input(helpers_, feed.inputs);
    if (!ends->destinations) continue;
    ends->destinations->set_outputs(feed.outputs);
    if (viewers_)
      ends->destinations->set_viewers(*viewers_, name, name == set || config.feeds.size() == 1);
  }
}

void FeedEnds::Ends::set_input(HelperThreads& helpers, const std::vector<StreamUrl>& fresh) {
  if (fresh == legs) return;
  if (std::exchange(legs, fresh).empty()) {
    input = std::make_unique<Input>(legs, events);
    return;
  }
  // The new legs may need the old ones' ports, and those may take a while to close.
  next_input =
      helpers.run([this, fresh, old = std::move(input), pending = std::move(next_input)]() mutable {
        if (pending.valid()) old = pending.get();
        old.reset();
        return std::make_unique<Input>(fresh, events);
      });
}

void FeedEnds::remove_all_but(const Config& config) {
  closing_.remove_if(is_done<void>);
  for (auto& [name, ends] : feeds_) {
    if (config.find_feed(name) != nullptr) continue;
    closing_.push_back(helpers_.run([gone = std::move(ends)]() mutable { gone.reset(); }));
  }
  std::erase_if(feeds_, [](const auto& entry) { return entry.second == nullptr; });
}

void FeedEnds::drain_inputs(Host& host) {
  for (const auto& [name, ends] : feeds_) {
    if (is_done(ends->next_input)) ends->input = ends->next_input.get();
    if (ends->input) ends->input->drain(host.feed(name)->input());
  }
}

void FeedEnds::watch_inputs(std::vector<pollfd>& watched) const {
  for (const auto& [name, ends] : feeds_) {
    if (ends->input) watched.push_back({.fd = ends->input->fd(), .events = POLLIN});
  }
}

void FeedEnds::keep_apart_from_backup() const {
  if (backup_) backup_->keep_apart();
}

bool FeedEnds::dismiss_backup() {
  if (backup_) backup_->dismiss();
  return backup_.has_value();
}

}  // namespace lockstep
