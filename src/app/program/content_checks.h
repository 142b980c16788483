#pragma once

// Black, frozen and silent alarms, and a thumbnail, for each feed of a source. The feeds take turns
// at one decoder and each has at most one sample waiting, so more feeds or a busy host make the
// looks rarer, and never cost more (journal/content-checks.md).

#include "app/program/feed_events.h"
#include "app/program/sample_decoder.h"
#include "app/status/snapshot.h"
#include "os/net/helper_threads.h"

namespace lockstep {

class ContentChecks {
 public:
  ContentChecks(HelperThreads& helpers, EventSink& log) : helpers_(helpers), log_(log) {}

  /// Call it for each feed about ten times a second, from one thread. It never blocks.
  void review(LocalTime now, const std::string& name, ContentSampler& sampler, bool is_on_air,
              HostStatus& status);

 private:
  struct Feed {
    Feed(EventSink& log, const std::string& name) : events(log, name) {}
    void note_undecoded(const std::vector<ts::Pid>& tracks);

    FeedEvents events;
    ContentJudge judge{events};
    LocalTime reviewed_at{};
    LocalTime sample_from = kLongAgo;
    std::optional<ContentSample> waiting;
    LocalTime seen_at = kLongAgo;
    std::shared_ptr<const Thumbnail> thumbnail;
    /// In a row.
    int failures = 0;
    /// Likewise, of each track that the last sample left undecoded.
    std::map<ts::Pid, int> track_failures;
  };

  void take_look(LocalTime now);
  void decode_oldest(LocalTime now);

  HelperThreads& helpers_;
  EventSink& log_;
  std::map<std::string, Feed> feeds_;
  std::string decoding_;
  std::future<SampleLook> look_;
};

}  // namespace lockstep
