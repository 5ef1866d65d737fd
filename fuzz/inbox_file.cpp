// An agent's inbox file, which has been damaged while no agent ran.
//
// Whatever it holds, the next agent stays inside it. With one word changed, that agent gives out no
// wrong block, and loses none unless it was told that it may, or the oldest now seems taken.
#include <unistd.h>

#include <fstream>
#include <vector>

#include "control/inbox/slots_layout.hpp"
#include "input.hpp"

namespace stile::fuzz {
namespace {

using control::SlotsFile;
using Choice = InboxRecovery::Choice;

constexpr std::size_t kSlots = 3;
constexpr std::size_t kBlockBytes = 64;
constexpr std::size_t kPageBytes = 4096;
constexpr std::size_t kRecordBytes = 1056;

/// It is in memory, where a sync costs nothing.
struct Folder {
  Folder() { STILE_CHECK(::mkdtemp(path.data()) != nullptr); }
  Folder(const Folder&) = delete;
  Folder& operator=(const Folder&) = delete;
  ~Folder() { std::filesystem::remove_all(path); }

  std::string path = "/dev/shm/stile-fuzz-XXXXXX";
};

std::vector<std::byte> bytes_of(std::uint64_t id) {
  std::vector<std::byte> bytes(id * 24 % (kBlockBytes + 1), static_cast<std::byte>(id));
  return bytes;
}

/// Gives the ids of the blocks that are left waiting.
std::vector<std::uint64_t> use(const SlotsFile& file, Input& input) {
  static const auto sender =
      std::make_shared<const Address>(Address::parse("127.0.0.1:7000@00000000000000ab").value());
  std::vector<std::uint64_t> waiting;
  std::vector<std::size_t> free{2, 0, 1};
  std::uint64_t id = 0;
  file.note_program(1);
  for (std::size_t steps = input.below(12); steps > 0; --steps) {
    if (!waiting.empty() && input.one_in(3)) {
      std::optional<std::size_t> damaged;
      const std::size_t slot = file.take(1, damaged).value().offset / kBlockBytes;
      waiting.erase(waiting.begin());
      if (input.one_in(3)) continue;  // Its program still has it.
      file.clear(slot);
      free.push_back(slot);
    } else if (!free.empty()) {
      const std::vector<std::byte> bytes = bytes_of(++id);
      const std::size_t offset = free.back() * kBlockBytes;
      free.pop_back();
      std::ranges::copy(bytes, file.memory().subspan(offset).begin());
      STILE_CHECK(file.add({id, sender, offset, bytes.size()}, id - 1));
      waiting.push_back(id);
    }
  }
  if (input.one_in(2)) file.retire();
  return waiting;
}

/// Most of the file is unused, so this aims at the rest.
std::size_t any_word(Input& input) {
  const std::size_t record = 2 * kPageBytes + input.below(kSlots) * kRecordBytes;
  switch (input.below(5)) {
    case 0:
      return 8 * input.below(2);
    case 1:
      return kPageBytes + 8 * input.below(15);
    case 2:
      return record + 8 * input.below(9);
    case 3:
      return record + kRecordBytes - 8 * (1 + input.below(4));
    default:
      return 3 * kPageBytes + 8 * input.below(kSlots * kBlockBytes / 8);
  }
}

/// True if a slot's state now says that the only program has its block. No checksum covers a state.
bool damage(const std::filesystem::path& path, Input& input) {
  if (input.one_in(16)) {
    std::filesystem::resize_file(path, 1 + any_word(input));
    return false;
  }
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const std::size_t offset = any_word(input);
  const auto at = static_cast<std::streamoff>(offset);
  std::uint64_t word = 0;
  file.seekg(at).read(reinterpret_cast<char*>(&word), sizeof word);
  word = input.one_in(4) ? input.near(0) : input.near(word + 1);
  file.seekp(at).write(reinterpret_cast<const char*>(&word), sizeof word);
  return offset % kRecordBytes == 2 * kPageBytes % kRecordBytes &&
         word == control::state(control::Phase::taken, 1);
}

}  // namespace

void run(Input input) {
  static const Folder folder;
  const std::filesystem::path path = folder.path + "/inbox.slots";
  std::filesystem::remove(path);
  auto waiting = use(SlotsFile::create(path, kSlots, kBlockBytes, {}).value(), input);
  const std::size_t damages = std::filesystem::exists(path) ? input.below(4) : 0;
  bool forges_a_taker = false;
  for (std::size_t count = 0; count < damages; ++count) forges_a_taker = damage(path, input);

  const auto choice = static_cast<Choice>(input.below(3));
  const Result<SlotsFile> next = SlotsFile::create(path, kSlots, kBlockBytes, {choice});
  STILE_CHECK(next || (damages > 0 && std::filesystem::exists(path)));
  if (!next) return;
  std::vector<std::uint64_t> ids;
  std::optional<std::size_t> damaged;
  while (const Result<handoff::Arrival> block = next->take(1, damaged)) {
    ids.push_back(block->id);
    STILE_CHECK(block->offset + block->size_bytes <= next->memory().size());
    const Bytes bytes = next->memory().subspan(block->offset, block->size_bytes);
    STILE_CHECK(damages > 1 || std::ranges::equal(bytes, bytes_of(block->id)));
  }
  STILE_CHECK(!damaged);
  // That looks like a program which died before it had counted the oldest block.
  if (forges_a_taker && ids.size() < waiting.size()) waiting.erase(waiting.begin());
  if (damages == 0 || (damages == 1 && choice == Choice::refuse)) STILE_CHECK(ids == waiting);
}

}  // namespace stile::fuzz
