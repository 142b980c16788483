#include "app/program/viewed_feed.h"

#include "core/control/rights.h"

namespace lockstep {
namespace {

/// A player stays three segments behind, and those last 10 s at most.
constexpr Duration kServedAfterEnd = 30s;

}  // namespace

void ViewedFeed::open(LocalTime now) {
  if (served_until_ != kNever) finished_[served_until_] = std::move(present_);
  served_until_ = kNever;
  begins_by_ = now + Rights::Match::kLead;
  present_.reset();
  present_ = std::make_unique<ViewerFeed>(server_, name_);
}

void ViewedFeed::close() {
  present_.reset();
  finished_.clear();
}

void ViewedFeed::finish(LocalTime now) {
  if (present_) present_->finish();
  served_until_ = now + kServedAfterEnd;
}

void ViewedFeed::tick(LocalTime now) {
  if (now >= served_until_) present_.reset();
  if (present_ && now >= begins_by_) present_->note_begun();
  finished_.erase(finished_.begin(), finished_.upper_bound(now));
}

}  // namespace lockstep
