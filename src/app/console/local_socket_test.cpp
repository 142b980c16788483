#include "app/console/local_socket.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <csignal>
#include <optional>
#include <thread>

#include "lab/deploy/work_folder.h"

namespace lockstep {
namespace {

TEST(LocalSocket, CarriesMegabytesEitherWay) {
  const lab::WorkFolder folder;
  LocalListener listener(folder.path());
  const std::jthread node([&listener](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(1ms))
      listener.serve([](const NodeCommand& command, const Reply& reply) {
        reply(true, command.request.name);
      });
  });
  const std::string text(3'000'000, 'x');
  EXPECT_TRUE(ask_node(folder.path(), {.request = {.name = text}}) == text);
}

TEST(LocalSocket, TheNodeKnowsThatACommandHasGivenUp) {
  const lab::WorkFolder folder;
  LocalListener listener(folder.path());
  EXPECT_THROW(ask_node(folder.path(), {}, 1s), NodeSilence);
  std::optional<bool> is_awaited;
  listener.serve([&](const NodeCommand& command, const Reply& /*reply*/) {
    is_awaited = command.request.is_awaited();
  });
  EXPECT_EQ(is_awaited, false);
}

// A handled signal interrupts the wait just as Ctrl-Z and `fg` do.
TEST(LocalSocket, ACommandThatIsInterruptedStillGetsItsAnswer) {
  const lab::WorkFolder folder;
  LocalListener listener(folder.path());
  ASSERT_NE(std::signal(SIGUSR2, [](int /*signal*/) {}), SIG_ERR);
  const std::jthread node([&listener, asker = pthread_self()] {
    std::optional<Reply> waiting;
    for (int turn = 0; turn < 5000 && !waiting; ++turn) {
      listener.serve(
          [&](const NodeCommand& /*command*/, Reply reply) { waiting = std::move(reply); });
      std::this_thread::sleep_for(1ms);
    }
    for (int signals = 0; signals < 20; ++signals) {
      pthread_kill(asker, SIGUSR2);
      std::this_thread::sleep_for(1ms);
    }
    if (waiting) (*waiting)(true, "done");
  });
  EXPECT_EQ(ask_node(folder.path(), {}), "done");
}

}  // namespace
}  // namespace lockstep
