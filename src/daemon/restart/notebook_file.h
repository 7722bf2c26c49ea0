#pragma once

#include <memory>
#include <span>
#include <string>

#include "base/result.h"
#include "platform/file_descriptor.h"
#include "protocol/notebook.h"

namespace tenure {

// Keeps a notebook in a memory file that has no name. Only the daemon and the feeder have it, so
// there is nothing to delete, restore or clone, and it cannot outlast the boot.
class NotebookFile final : public Notebook::Keeper {
 public:
  // As /proc shows it. Releases with the same name can resume each other's hosts, so a package
  // compares the names before it installs.
  static std::string name();
  static Result<std::unique_ptr<NotebookFile>> create();
  // Fails if it is damaged, or has a format that this version does not know.
  static Result<std::unique_ptr<NotebookFile>> open(FileDescriptor file);
  ~NotebookFile() override;

  int fd() const { return file_.get(); }
  std::string_view log() const;
  // False from a keep() that ran out of memory until one that does not. No daemon could resume.
  bool sound() const;

  void keep(std::string_view log, size_t same) override;
  void bar_older_releases() override;
  bool bars_older_releases() const;

 private:
  struct Head;
  struct Checksum;

  explicit NotebookFile(FileDescriptor file);
  Head& head() const;
  Result<> grow(size_t bytes);
  void shrink(size_t bytes);
  Result<> map(size_t bytes);

  FileDescriptor file_;
  std::span<char> memory_;
  std::unique_ptr<Checksum> checksum_;
};

}  // namespace tenure
