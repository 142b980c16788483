// What a core dump would give away.

#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "core/link/endpoint.h"
#include "core/link/test_network.h"

namespace lockstep::test {
namespace {

/// This process's stack and heap, and all else that it can write.
std::string dump_memory() {
  // Larger regions are a sanitizer's own.
  constexpr std::uint64_t kLargestRegion = 16 << 20;
  std::vector<std::pair<std::uint64_t, std::uint64_t>> regions;
  std::ifstream maps("/proc/self/maps");
  for (std::string entry; std::getline(maps, entry);) {
    std::uint64_t start = 0;
    std::uint64_t end = 0;
    char dash = 0;
    std::string rights;
    std::istringstream(entry) >> std::hex >> start >> dash >> end >> rights;
    if (rights.starts_with("rw") && end - start < kLargestRegion) regions.emplace_back(start, end);
  }
  std::string dump;
  for (const auto& [start, end] : regions) {
    std::ifstream memory("/proc/self/mem", std::ios::binary);
    dump.resize(dump.size() + end - start);
    memory.seekg(static_cast<std::streamoff>(start));
    memory.read(&dump[dump.size() - (end - start)], static_cast<std::streamsize>(end - start));
  }
  return dump;
}

TEST(MemoryTest, HoldsNothingThatOpensTheTrafficOfFiveMinutesAgo) {
  TestNetwork network;
  Random seeds = network.random;
  LinkHost relay(network, "relay");
  LinkHost edge(network, "edge", Role::kEdge);
  std::map<wire::PacketType, Bytes> first;
  network.tamper = [&](Datagram& datagram) {
    first.try_emplace(wire::PacketType{datagram.bytes[0]}, datagram.bytes);
    return true;
  };
  edge.dialling = {relay.address};
  network.run_for(5min);
  const std::string dump = dump_memory();
  const auto is_in_dump = [&](const Digest& secret) {
    return dump.find(text_of(secret)) != dump.npos;
  };
  ASSERT_TRUE(is_in_dump(edge.links.credentials().secret));

  // Only now are the edge's secrets worked out again, and checked against the recording.
  std::ignore = seeds.next();
  const SecretSeed seed = keyed_digest(digest_of(encode(seeds.next())), bytes_of("links"));
  SecretSource secrets(seed);
  SecretSeed ephemeral;
  const std::string initiation(text_of(first[wire::PacketType::kInitiation]));
  for (int draws = 0; initiation.find(text_of(ExchangeKey(ephemeral).public_key())) == dump.npos;) {
    ASSERT_LT(++draws, 10);
    ephemeral = secrets.next();
  }
  const Credentials& credentials = edge.links.credentials();
  const Endpoint endpoint(credentials, "", {}, edge, edge, Presence::kMember);
  auto noise = NoiseHandshake::initiate(endpoint.prologue, ExchangeKey(ephemeral));
  ASSERT_TRUE(noise.read_response(
      ByteView(first[wire::PacketType::kResponse]).subspan(sizeof(wire::Header))));
  ASSERT_TRUE(noise.write_finish(credentials.link_key(), {}));

  EXPECT_FALSE(is_in_dump(seed));
  EXPECT_FALSE(is_in_dump(ephemeral));
  EXPECT_FALSE(is_in_dump(noise.split().sending));
  EXPECT_FALSE(is_in_dump(noise.split().receiving));
}

}  // namespace
}  // namespace lockstep::test
