#include "app/program/host_troubles.h"

#include <gmock/gmock.h>

#include <fstream>

#include "lab/deploy/work_folder.h"
#include "os/net/test_helpers.h"
#include "os/net/throttling.h"

namespace lockstep {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class HostTroublesTest : public testing::Test, public EventSink {
 protected:
  void report(Event event) override { events.emplace_back(event.name); }

  void write(const std::string& file, const std::string& text) const {
    const std::filesystem::path path = root.path() / file;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << text;
  }

  lab::WorkFolder root;
  std::vector<std::string> events;
  HelperThreads helpers;
  HostTroubles troubles{helpers, *this, root.path()};
  LocalTime now{1h};
};

TEST_F(HostTroublesTest, ThrottlingIsReadFromEitherKindOfControlGroup) {
  EXPECT_EQ(time_throttled(root.path()), std::nullopt);
  write("proc/self/cgroup", "0::/a.slice/node.service\n");
  write("sys/fs/cgroup/a.slice/cpu.stat", "usage_usec 9\nthrottled_usec 3000\n");
  write("sys/fs/cgroup/a.slice/node.service/cpu.stat", "nr_throttled 2\nthrottled_usec 4000\n");
  EXPECT_EQ(time_throttled(root.path()), 7ms);

  // A container sees its own group at the top.
  write("proc/self/cgroup", "3:cpuset:/box\n2:cpu,cpuacct:/box\n0::/\n");
  write("sys/fs/cgroup/cpu,cpuacct/cpu.stat", "throttled_time 5000000\n");
  EXPECT_EQ(time_throttled(root.path()), 5ms);
}

TEST_F(HostTroublesTest, ThrottlingIsNamedOnlyWhileItsCountRises) {
  write("proc/self/cgroup", "0::/\n");
  int count = 0;
  EXPECT_TRUE(eventually([&] {
    write("sys/fs/cgroup/cpu.stat", "throttled_usec " + std::to_string(count += 50'000));
    troubles.tick(now += 250ms, 0);
    return !events.empty();
  }));
  EXPECT_THAT(events, ElementsAre("host_throttled"));
  EXPECT_THAT(troubles.current(now), ElementsAre(HasSubstr("limit on processor time")));
  EXPECT_TRUE(eventually([&] {
    troubles.tick(now += 250ms, 0);
    return troubles.current(now).empty();
  }));
}

TEST_F(HostTroublesTest, DropsAreBlamedOnTheHost) {
  troubles.tick(now, 0);
  EXPECT_TRUE(troubles.current(now).empty());
  troubles.tick(now, 3);
  EXPECT_THAT(events, ElementsAre("host_dropped"));
  EXPECT_THAT(troubles.current(now), ElementsAre(HasSubstr("not the network")));
  EXPECT_TRUE(troubles.current(now + 1min).empty());
}

TEST_F(HostTroublesTest, AFloodIsLoggedAtOnceAndThenSummedEveryTenSeconds) {
  for (int tick = 0; tick < 12; ++tick) troubles.tick(now += 250ms, 1000);
  EXPECT_THAT(events, ElementsAre("host_dropped"));
  for (int tick = 0; tick < 100; ++tick) troubles.tick(now += 250ms, 0);
  EXPECT_THAT(events, ElementsAre("host_dropped", "host_dropped"));
}

}  // namespace
}  // namespace lockstep
