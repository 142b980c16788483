#pragma once

#include "core/base/event.h"

namespace lockstep {

/// Names a feed on each event that passes through.
class FeedEvents final : public EventSink {
 public:
  FeedEvents(EventSink& log, std::string feed) : log_(log), feed_(std::move(feed)) {}

  void report(Event event) override {
    event.fields.emplace_back("feed", feed_);
    log_.report(std::move(event));
  }

 private:
  EventSink& log_;
  std::string feed_;
};

}  // namespace lockstep
