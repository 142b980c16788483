#pragma once

// Says what a source's input carries: each PID with its codec, language and rate, each change to
// that list, and each SCTE-35 cue. It stands behind the merge of the legs, so it sees what goes on
// air, and it reads bytes only after it has passed them on.

#include <functional>
#include <set>

#include "core/base/event.h"
#include "core/base/rate_limit.h"
#include "core/content/sampler.h"
#include "core/input/carried_stream.h"
#include "core/input/slate.h"
#include "core/ts/aligner.h"
#include "core/ts/input_sink.h"
#include "core/ts/tables.h"

namespace lockstep::io {

class ContentWatch {
 public:
  /// Passes all on to `next`, and shows the watch the stream.
  class Tap final : public InputSink {
   public:
    Tap(ContentWatch& watch, InputSink& next) : watch_(watch), next_(next) {}

    void handle_bytes(LocalTime now, LocalTime arrived, ByteView bytes, Duration doubt) override;
    void handle_loss(LocalTime now, size_t most_bytes) override {
      next_.handle_loss(now, most_bytes);
      if (!watch_.slate_) watch_.sampler_.note_break();
    }
    void handle_restart(LocalTime now, InputSender sender) override;
    void expect_hidden_loss() override { next_.expect_hidden_loss(); }
    void expect_more(LocalTime by) override { next_.expect_more(by); }
    [[nodiscard]] LocalTime borrowed_until(LocalTime now) const override {
      return next_.borrowed_until(now);
    }
    void handle_legs(std::vector<LegStatus> legs) override { next_.handle_legs(std::move(legs)); }

   private:
    ContentWatch& watch_;
    InputSink& next_;
  };

  explicit ContentWatch(EventSink& events) : events_(events) {}
  ContentWatch(const ContentWatch&) = delete;
  ContentWatch& operator=(const ContentWatch&) = delete;

  /// Call it several times a second. A change is an alarm only if the feed is on air.
  void review(LocalTime now, const std::function<bool()>& is_on_air);
  /// In order of PID.
  [[nodiscard]] const std::vector<CarriedStream>& streams() const { return streams_; }
  /// How the list differs from that before a recent change on air, if it still does.
  [[nodiscard]] const std::optional<std::string>& trouble() const { return trouble_; }
  /// Call it every 10 ms or so, with the feed's slate while that is up and otherwise with null.
  void show_slate(LocalTime now, const std::shared_ptr<const SlateClip>& clip);
  /// While the slate is up, it is shown that instead of the input.
  ContentSampler& sampler() { return sampler_; }
  /// As of the last review.
  [[nodiscard]] bool was_on_air() const { return was_on_air_; }

 private:
  /// A line for each stream, without its rate.
  using Listing = std::set<std::string>;
  struct Cues {
    ts::SectionReader sections;
    /// Encoders send a cue several times, in case one is lost.
    Bytes last;
    LocalTime last_at = kLongAgo;
  };

  void take_packet(const ts::Packet& packet);
  void follow_tables();
  void take_cue(ts::Pid pid, Cues& cues, Bytes section);
  void note_listing(LocalTime now, bool is_alarming);

  EventSink& events_;
  ContentSampler sampler_;
  std::shared_ptr<const SlateClip> clip_;
  std::optional<SlatePlayer> slate_;
  LocalTime now_ = kLongAgo;
  ts::Aligner aligner_{[this](ByteView packets) {
                         ts::for_each_packet(packets,
                                             [this](const auto& one) { take_packet(one); });
                       },
                       [](ByteView /*junk*/) {}};
  /// A looped file has tracks of its own, which are no change of the input's.
  bool is_on_slate_ = false;
  ts::Tables tables_;
  std::map<ts::Pid, Cues> cues_;
  RateLimit cue_lines_{100ms, 50};
  /// By PID, since the last review.
  std::vector<std::uint32_t> packets_ = std::vector<std::uint32_t>(ts::kNullPid + 1);
  LocalTime reviewed_at_ = kLongAgo;
  bool was_on_air_ = false;

  std::vector<CarriedStream> streams_;
  Listing listing_;
  Listing before_change_;
  LocalTime alarm_until_ = kLongAgo;
  std::optional<std::string> trouble_;
};

}  // namespace lockstep::io
