// wall-bench SITES FEEDS FEEDS_OF_EACH_SITE
//
// Times the status port's pages for a made-up tournament, whole and as the wall asks for them. It
// then serves them, so that web/test/large.js can time the wall itself.

#include <unistd.h>

#include "app/status/test_tournament.h"
#include "app/wall/status_site.h"
#include "os/http/server.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

Duration cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return from_timespec(time);
}

/// The port refuses a snapshot that is old.
HttpResponse answer(StatusSite& site, TestTournament& cup, const HttpRequest& request,
                    LocalTime now) {
  cup.feeds.front()->taken_at = now;
  return site.answer(request, cup.snapshots(), now);
}

void time_pages(TestTournament& cup) {
  StatusSite site({});
  LocalTime now{};
  for (const auto& [path, query] : {std::pair{"/matches.json", ""},
                                    {"/matches.json", "match=next-0"},
                                    {"/status.json", ""},
                                    {"/status.json", "most=1000"},
                                    {"/feeds.json", ""},
                                    {"/feeds.json", "most=100"},
                                    {"/metrics", "full=1"},
                                    {"/metrics", ""}}) {
    std::array<double, 3> times{};
    size_t bytes = 0;
    for (double& time : times) {
      const Duration before = cpu_time();
      bytes =
          answer(site, cup, {.method = "GET", .path = path, .query = query}, now += 1s).body.size();
      time = to_ms(cpu_time() - before);
    }
    fmt::print("{:13} {:13} {:9} bytes, {:.1f} ms\n", path, query, bytes, fmt::join(times, ", "));
  }
}

}  // namespace
}  // namespace lockstep

int main(int count, char** words) {
  using namespace lockstep;
  if (count != 4) {
    fmt::print(stderr, "usage: wall-bench SITES FEEDS FEEDS_OF_EACH_SITE\n");
    return 2;
  }
  TestTournament cup(std::stoul(words[1]), std::stoul(words[2]), std::stoul(words[3]));
  for (size_t site = 7; site < std::stoul(words[1]); site += 101)
    cup.kill(fmt::format("edge-{}", site));
  time_pages(cup);
  StatusSite site({});
  const HttpServer server(Address::v4(0x7f000001, 0), [&](const HttpRequest& request) {
    return answer(site, cup, request, local_now());
  });
  fmt::print("The wall is at http://{}/\n", server.address().to_string());
  std::fflush(stdout);
  pause();
}
