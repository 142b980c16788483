#include "app/program/destinations.h"

#include <algorithm>

#include "os/net/os_clock.h"

namespace lockstep {
namespace {

/// A frame too large for its window is still begun, since no other would ever fit either.
constexpr Duration kLeastWindow = 2ms;

void add_figure(HostStatus& status, std::string_view name, std::string_view help,
                std::uint64_t value) {
  status.figures.push_back({name, help, static_cast<double>(value)});
}

void add_outputs(HostStatus& status, const std::vector<OutputStatus>& outputs) {
  if (outputs.empty()) return;
  std::uint64_t dropped = 0;
  std::uint64_t late = 0;
  std::uint64_t failing = 0;
  for (const OutputStatus& output : outputs) {
    dropped += output.dropped_frames;
    late += output.late_frames;
    if (!output.lacks.empty())
      status.troubles.push_back("output " + output.name + ": " + output.lacks);
    if (output.working) continue;
    ++failing;
    status.troubles.push_back("output " + output.name + ": " + output.detail);
  }
  add_figure(status, "outputs_failing", "Outputs that do not work now.", failing);
  add_figure(status, "output_dropped_frames_total",
             "Frames that a blocked or broken output missed.", dropped);
  add_figure(status, "output_late_frames_total",
             "Frames that an output took late, as its URL allows.", late);
}

void add_viewers(HostStatus& status, const ViewerCounters& viewers, const ViewerFeedStatus& feed) {
  status.viewers = feed.viewers;
  status.lacks_playlist = !feed.has_playlist;
  if (!feed.lacks.empty()) status.troubles.push_back("viewers: " + feed.lacks);
  add_figure(status, "viewer_streams", "Continuous streams open now.", feed.streams);
  add_figure(status, "viewer_requests_total", "Viewers' HTTP requests.", viewers.requests);
  add_figure(status, "viewer_sent_bytes_total", "Bytes sent to viewers.", viewers.bytes_sent);
  add_figure(status, "viewer_unauthorized_total", "Requests without a valid token.",
             viewers.unauthorized);
  add_figure(status, "viewer_refused_total", "Clients turned away because the edge was full.",
             viewers.refused);
  add_figure(status, "viewer_shed_total", "Clients dropped for being too slow.", viewers.shed);
  add_figure(status, "viewer_dropped_frames_total",
             "Frames that viewers lost because the server was behind.", feed.frames_dropped);
}

/// Its playlist then does not wait to reach as far back as other edges'.
FramePtr as_fresh_start(Frame frame) {
  frame.traits.discontinuity = true;
  return std::make_shared<Frame>(std::move(frame));
}

}  // namespace

Destinations::Destinations(const std::string& feed, EventSink& events, BackupPlayout* backup)
    : events_(events), outputs_(events, feed), feed_(feed), backup_(backup) {}

void Destinations::set_channel(ChannelOutputs* channel, TakerChannels takers) {
  const std::scoped_lock lock(writing_);
  channel_ = channel;
  taker_channels_.swap(takers);
}

void Destinations::set_outputs(const std::vector<StreamUrl>& outputs) {
  shifts_.clear();
  const auto is_listed = [this](Duration shift) {
    return shift == 0s || std::ranges::count(shifts_, shift) > 0;
  };
  std::vector<Duration> wanted = channel_ != nullptr ? channel_->shifts() : std::vector<Duration>{};
  std::ranges::transform(outputs, std::back_inserter(wanted), &StreamUrl::shift);
  for (const Duration shift : wanted) {
    if (!is_listed(shift)) shifts_.push_back(shift);
  }
  std::erase_if(lanes_, [&](const auto& lane) { return !is_listed(lane.first); });
  const std::scoped_lock lock(writing_);
  outputs_.set(outputs);
  takers_.set_outputs(outputs);
}

void Destinations::set_rights(TakersRights rights,
                              std::shared_ptr<const SelectionsBySite> selections) {
  if (rights == takers_.rights() && selections == selections_) return;
  const std::scoped_lock lock(writing_);
  takers_.set_rights(std::move(rights));
  selections_.swap(selections);
}

void Destinations::recall(const std::vector<ReceiverNote>& notes,
                          const std::vector<OutputName>& names) {
  const std::scoped_lock lock(writing_);
  outputs_.recall(notes);
  outputs_.recall_names(names);
}

std::vector<ReceiverNote> Destinations::notes() {
  const std::scoped_lock lock(writing_);
  return outputs_.notes();
}

std::vector<OutputName> Destinations::names() {
  const std::scoped_lock lock(writing_);
  return outputs_.names();
}

void Destinations::set_batons(Baton::Maker make) {
  const std::scoped_lock lock(writing_);
  outputs_.set_batons(make);
}

void Destinations::hand_over(const std::function<bool(Duration shift)>& has_more) {
  const std::scoped_lock lock(writing_);
  outputs_.hand_over(has_more);
}

void Destinations::set_viewers(ViewerServer& server, const std::string& feed) {
  if (!viewers_) viewers_.emplace(server, feed);
}

void Destinations::open(bool has_right_just_begun) {
  set_rights({});
  has_no_past_ = has_right_just_begun;
  if (viewers_) viewers_->open(local_now());
}

void Destinations::close() {
  lanes_.clear();
  if (viewers_) viewers_->close();
}

void Destinations::finish(LocalTime now) {
  lanes_.clear();
  if (viewers_) viewers_->finish(now);
}

void Destinations::tick(LocalTime now) {
  if (viewers_) viewers_->tick(now);
}

std::vector<TakenCue> Destinations::play(LocalTime now, Duration shift, std::vector<Cue> cues) {
  for (Cue& cue : cues) {
    Duration writing = outputs_.write_time(*cue.frame);
    if (cue.due <= now + kCuesShownAhead) foresee(shift, *cue.frame);
    if (channel_ != nullptr) writing = std::max(writing, channel_->write_time(*cue.frame));
    if (cue.latest > cue.due + kLeastWindow)
      cue.latest = std::max(cue.latest - writing, cue.due + kLeastWindow);
  }
  const auto output_cue = [this](const Cue& cue) { return output(cue); };
  if (backup_ == nullptr) return play_due(now, cues, output_cue);
  return lanes_.try_emplace(shift, *backup_, output_cue).first->second.play(now, std::move(cues));
}

std::vector<TakenCue> Destinations::collect(Duration shift) {
  const auto lane = lanes_.find(shift);
  return lane != lanes_.end() ? lane->second.collect_taken() : std::vector<TakenCue>{};
}

void Destinations::note_stall(Duration shift, Cause cause) {
  if (shift != 0s) return;
  if (viewed() != nullptr) viewed()->note_stall(cause);
  if (channel_ != nullptr) channel_->note_stall(local_now(), feed_, cause);
}

void Destinations::note_pause(Duration shift, LocalTime due) {
  outputs_.expect_frame(shift, due);
  if (channel_ != nullptr) channel_->note_pause(feed_, shift, due);
}

// It shows a channel that no keyframe lies in a time for which nothing is cued.
bool Destinations::note_uncued(Duration shift, const Frame& frame) { return foresee(shift, frame); }

bool Destinations::foresee(Duration shift, const Frame& frame) {
  bool needs_more = channel_ != nullptr && channel_->foresee(feed_, shift, frame);
  for (const auto& [site, channel] : taker_channels_) {
    if (takers_.rights().times.contains(site)) needs_more |= channel->foresee(feed_, shift, frame);
  }
  return needs_more;
}

bool Destinations::output(const Cue& cue) {
  const auto& [frame, due, latest, shift] = cue;
  const std::scoped_lock lock(writing_);
  const std::vector<std::string_view> sites = takers_.admit(*frame, due - shift, shift);
  const bool is_late = local_now() > latest;
  outputs_.write({frame, due, shift, is_late, latest, sites, false, selections_});
  if (channel_ != nullptr) {
    const bool is_held = !channel_->write(feed_, {frame, due, shift, is_late, latest});
    channel_holds_.try_emplace(shift, "the channel").first->second.note(events_, *frame, is_held);
  }
  for (const std::string_view site : sites) {
    if (const auto taker = taker_channels_.find(site); taker != taker_channels_.end())
      taker->second->write(feed_, {frame, due, shift, is_late, latest, {}, false, selections_});
  }
  if (viewed() != nullptr && shift == 0s) {
    const bool is_given = viewed()->publish(has_no_past_ ? as_fresh_start(*frame) : frame, due);
    has_no_past_ &= !is_given;
    note_delivery(given_to_viewers_, *frame, is_given);
  }
  if (is_late) return false;
  // The host can stop between the reading above and the write, and nothing can prevent that.
  if (const Duration late = local_now() - due; late > kOutputWindow) {
    events_.report(late_event(label_of(*frame), late));
  }
  return true;
}

std::vector<OutputDeliveries> Destinations::take_deliveries() {
  const std::scoped_lock lock(writing_);
  std::vector<OutputDeliveries> all = outputs_.take_deliveries();
  if (takers_.has_held()) takers_.add_held(outputs_.names(), all);
  if (channel_ != nullptr) channel_->take_deliveries(feed_, all);
  for (const auto& [site, channel] : taker_channels_) channel->take_deliveries(feed_, all);
  if (viewed() != nullptr)
    all.push_back({"viewers", std::exchange(given_to_viewers_, {}), !viewed()->take_was_watched()});
  return all;
}

void Destinations::add_output_states(OutputStates& output_states) const {
  std::vector<OutputStatus> outputs = outputs_.status();
  if (channel_ != nullptr) std::ranges::move(channel_->status(), std::back_inserter(outputs));
  std::map<std::string_view, OutputState> best;
  if (outputs.empty()) best[{}] = OutputState::kAbsent;
  for (const OutputStatus& output : outputs) {
    OutputState& known = best[output.site];
    known = std::max(known, state_of(output));
  }
  for (const auto& [site, state] : best) {
    // Its channel speaks for it.
    if (state != OutputState::kOpen && taker_channels_.contains(site)) continue;
    if (!site.empty() || (state != OutputState::kOpen && !viewers_))
      output_states.add(site, feed_, state);
  }
}

HostStatus Destinations::status() const {
  HostStatus status;
  std::vector<OutputStatus> outputs = outputs_.status();
  if (channel_ != nullptr) {
    status.channel = channel_->feed();
    status.on_channel = {
        .only_waits = status.channel != feed_ && outputs.empty() && viewed() == nullptr,
        .lacks_playlist = channel_->lacks_playlist()};
    std::ranges::move(channel_->status(), std::back_inserter(outputs));
    if (const auto trouble = channel_->trouble()) status.troubles.push_back(*trouble);
  }
  for (const auto& [site, channel] : taker_channels_) {
    if (channel->feed() == feed_) std::ranges::move(channel->status(), std::back_inserter(outputs));
  }
  add_outputs(status, outputs);
  if (viewers_ && viewed() != nullptr) {
    ViewerFeedStatus all = viewed()->status();
    const ViewerFeedStatus channels =
        channel_ != nullptr ? channel_->viewers_of(feed_) : ViewerFeedStatus{};
    all.viewers += channels.viewers;
    all.streams += channels.streams;
    add_viewers(status, viewers_->server().counters(), all);
  }
  return status;
}

}  // namespace lockstep
