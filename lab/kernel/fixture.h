#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <future>

#include "lab/kernel/internet.h"

namespace lockstep::test {

/// The hosts' numbers.
enum : std::uint8_t { kSource = 1, kNorth, kSouth, kOslo, kRome };

/// A cluster on an Internet that loses 3% of UDP packets.
class KernelTest : public ::testing::Test {
 protected:
  void SetUp() override {
    if (!Internet::can_be_made()) GTEST_SKIP() << "it takes root, iproute2 and nftables";
    internet.emplace();
    cluster.emplace();
    internet->at_router(
        "nft add rule inet router passing meta l4proto udp numgen random mod 100 lt 3 drop");
  }

  void TearDown() override {
    if (!HasFailure()) return;
    for (const std::string& name : running_)
      fmt::print("{}:\n{}\n", name, cluster->whole_log(name));
  }

  void add(const std::string& name, int number, const std::string& settings = "") {
    cluster->move_to(name, internet->add_host(name, number), settings);
    running_.push_back(name);
  }

  void add_behind_nat(const std::string& name, int number, const std::string& settings) {
    cluster->move_to(name, internet->add_host_behind_nat(name, number), settings);
    running_.push_back(name);
  }

  /// Starts those that were added, and waits until oslo plays.
  void start(const std::string& except = "") {
    for (const std::string& name : running_) {
      if (name != except) cluster->start(name);
    }
    ASSERT_TRUE(cluster->plays("oslo"));
    cluster->run_for(1s);
    cluster->clear_log("oslo");
  }

  /// While the encoder runs on.
  void change(const std::string& host, const std::string& script) {
    auto done = std::async(std::launch::async, [&] {
      host.empty() ? internet->at_router(script) : internet->at(host, script);
    });
    cluster->eventually([&] { return done.wait_for(0s) == std::future_status::ready; });
    done.get();
  }

  /// The old address goes, and with it a NAT's mappings.
  void renumber(const std::string& host, int number, int from, int to) {
    change(host, fmt::format("ip -batch - <<END\naddress add 10.0.{0}.{2}/24 dev wan\n"
                             "address del 10.0.{0}.{1}/24 dev wan\nEND",
                             number, from, to));
    change("", "ip neighbour flush dev " + host);
  }

  /// So that nothing else can stand in for the path that is under test.
  void keep_oslo_from_the_source() {
    internet->at_router(R"(nft add rule inet router passing iifname 'oslo*' oifname source drop)");
  }

  void expect_no_frame_lost() {
    cluster->run_for(2s);
    EXPECT_TRUE(cluster->plays("oslo") && cluster->is_genuine("oslo"));
    EXPECT_THAT(cluster->gaps("oslo"), ::testing::IsEmpty());
  }

  std::optional<Internet> internet;
  std::optional<ProcessCluster> cluster;

 private:
  std::vector<std::string> running_;
};

}  // namespace lockstep::test
