#include "app/apply/objections.h"

#include <gmock/gmock.h>

namespace lockstep {
namespace {

TEST(Objections, AreGivenAllAtOnce) {
  Objections all;
  all.add("nothing", "");
  EXPECT_TRUE(all.empty());
  all.add_about("plan 1", "of another plan");
  all.add("of commands", "  one\n  two\n");
  EXPECT_EQ(all.text(), "of another plan\nand since of commands:\n  one\n  two\n");
}

TEST(Objections, GoBeyondARefusalOnlyByWhatItDidNotList) {
  Objections named;
  named.add_about("plan 1", "of the change at noon");
  named.add_unworded("  one\n  two\n");
  Objections later;
  later.add_about("plan 1", "of the change at one");
  later.add("of commands", "  two\n");
  EXPECT_FALSE(later.goes_beyond(named));
  later.add_unworded("  three\n");
  EXPECT_TRUE(later.goes_beyond(named));
}

}  // namespace
}  // namespace lockstep
