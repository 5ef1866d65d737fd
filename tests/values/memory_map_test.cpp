#include "os/memory_map.hpp"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <fstream>

#include "support/forked_child.hpp"
#include "support/mapping.hpp"
#include "support/scratch_directory.hpp"

namespace stile::test {
namespace {

using os::MemoryMap;
using os::Protection;

class MemoryMaps : public testing::Test {
 protected:
  /// Only the kernel's own file answers queries, so a copy has to be read as on an older one.
  [[nodiscard]] MemoryMap as_text() const {
    std::ofstream(directory_ / "maps") << std::ifstream("/proc/self/maps").rdbuf();
    return MemoryMap(directory_ / "maps");
  }

  ScratchDirectory directory_;
};

TEST_F(MemoryMaps, OnlyASharedMappingNamesItsFileWhetherQueriedOrRead) {
  const Mapping memory(3);
  const std::size_t page = Mapping::page_bytes();
  const os::File file(::memfd_create("a pool", 0));
  struct stat status {};
  ASSERT_EQ(::fstat(file.get(), &status), 0);
  for (const int at : {1, 2}) {
    ASSERT_NE(::mmap(memory.pages(at, 1).data(), page, PROT_READ,
                     MAP_FIXED | (at == 1 ? MAP_SHARED : MAP_PRIVATE), file.get(),
                     static_cast<off_t>(26 * page)),
              MAP_FAILED);
  }
  const auto check = [&](const MemoryMap& map) {
    EXPECT_EQ(map.shared_files(memory.all()).size(), 1U);
    const auto files = map.shared_files(memory.pages(1, 2).subspan(5));
    ASSERT_EQ(files.size(), 1U);
    EXPECT_EQ(files[0].end - files[0].start, page - 5);
    EXPECT_EQ(files[0].offset, 26 * page + 5);
    EXPECT_EQ(files[0].device, status.st_dev);
    EXPECT_EQ(files[0].inode, status.st_ino);
  };
  check(MemoryMap());
  check(as_text());
}

// No device that can be mapped is at hand, so the lines are made up.
TEST_F(MemoryMaps, ADeviceIsKnownByItsNumberAndASegmentIsNoFileWithTheSameInode) {
  std::filesystem::create_symlink("/dev/null", directory_ / "node");
  std::ofstream(directory_ / "maps")
      << "1000-2000 rw-s 00003000 00:05 7 /dev/null\n2000-3000 rw-s 00003000 00:09 8 "
      << (directory_ / "node").string() << "\n3000-4000 rw-s 00003000 00:05 9 /dev/full\n"
      << "4000-5000 rw-s 00000000 00:01 7 /SYSV00000000 (deleted)\n"
      << "5000-6000 rw-s 00000000 00:01 7 /memfd:pool (deleted)\n";
  const auto files =
      MemoryMap(directory_ / "maps").shared_files({reinterpret_cast<std::byte*>(0x1000), 0x5000});
  ASSERT_EQ(files.size(), 5U);
  const auto name_of = [&](int at) { return std::pair(files[at].device, files[at].inode); };
  EXPECT_EQ(name_of(0), name_of(1));
  EXPECT_EQ(files[1].offset, 0x3000U);
  EXPECT_NE(name_of(0), name_of(2));
  EXPECT_NE(name_of(3), name_of(4));
}

TEST_F(MemoryMaps, ARangeIsAsWeakAsItsWeakestPageWhetherQueriedOrRead) {
  using enum Protection;
  constexpr std::array kLayout = {writable, read_only, writable,  writable, unreadable,
                                  writable, unmapped,  read_only, writable};
  const Mapping many(2000);  // Their lines fill many reads.
  for (std::size_t page = 0; page < 2000; page += 2) many.protect(page, PROT_READ);
  const Mapping memory(kLayout.size());
  memory.protect(1, PROT_READ);
  memory.protect(4, PROT_NONE);
  memory.protect(7, PROT_READ);
  ::madvise(memory.pages(2, 1).data(), 1, MADV_DONTFORK);  // Two mappings, alike in protection.
  ::munmap(memory.pages(6, 1).data(), 1);

  const auto check = [&](const MemoryMap& map) {
    for (std::size_t first = 0; first < kLayout.size(); ++first) {
      Protection expected = writable;
      for (std::size_t count = 1; first + count <= kLayout.size(); ++count) {
        expected = std::min(expected, kLayout[first + count - 1]);
        const auto pages = memory.pages(first, count);
        EXPECT_EQ(map.weakest(pages), expected) << first << "+" << count;
        // One byte of the last page counts for as much as all of it.
        EXPECT_EQ(map.weakest(pages.first(pages.size() - Mapping::page_bytes() + 1)), expected);
      }
    }
    EXPECT_EQ(map.weakest(many.all()), read_only);
    EXPECT_EQ(map.weakest(many.pages(1999, 1)), writable);
    EXPECT_EQ(map.weakest(unmapped_memory()), unmapped);
    EXPECT_EQ(map.weakest({reinterpret_cast<std::byte*>(-8192), 64}), unmapped);
    EXPECT_EQ(map.weakest({memory.all().data(), SIZE_MAX - 1}), unmapped);
  };
  check(MemoryMap());
  check(as_text());
}

TEST_F(MemoryMaps, AChangeOfProtectionShowsAtOnce) {
  const MemoryMap map;
  const Mapping memory(1);
  EXPECT_EQ(map.weakest(memory.all()), Protection::writable);
  memory.protect(0, PROT_READ);
  EXPECT_EQ(map.weakest(memory.all()), Protection::read_only);
}

TEST_F(MemoryMaps, ProtectionIsFoundAfterTheMainThreadHasLeft) {
  const Mapping memory(1, PROT_READ);
  ForkedChild child([&] {
    std::thread([pages = memory.all()] {
      await("the main thread to leave", [] { return std::ifstream("/proc/self/maps").get() < 0; });
      ::_exit(MemoryMap().weakest(pages) == Protection::read_only ? 0 : 1);
    }).detach();
    ::syscall(SYS_exit, 0);
  });
  EXPECT_TRUE(child.succeeds());
}

TEST_F(MemoryMaps, WithoutProcOnlyHolesAreFound) {
  const Mapping memory(2, PROT_READ);
  for (const auto& maps : {directory_ / "missing", directory_.write("empty", ""),
                           directory_.write("other", "something else\n")}) {
    EXPECT_EQ(MemoryMap(maps).weakest(memory.all().subspan(1)), Protection::writable);
    EXPECT_EQ(MemoryMap(maps).weakest(unmapped_memory()), Protection::unmapped);
  }
}

}  // namespace
}  // namespace stile::test
