package store

import "golang.org/x/sys/windows"

// systemBirth is the id that NTFS gives each new file. The creation time would not do: copying tools set it, and a file
// that is renamed takes on that of the one it replaces. Other file systems do not promise to keep an id.
func systemBirth(fd uintptr) (uint64, error) {
	if !onNTFS(windows.Handle(fd)) {
		return 0, nil
	}
	var info windows.ByHandleFileInformation
	if err := windows.GetFileInformationByHandle(windows.Handle(fd), &info); err != nil {
		return 0, err
	}
	return uint64(info.FileIndexHigh)<<32 | uint64(info.FileIndexLow), nil
}

// onNTFS is false for a network share, which may use that name but cannot open a file by its id.
func onNTFS(file windows.Handle) bool {
	var system [windows.MAX_PATH + 1]uint16
	var flags uint32
	return windows.GetVolumeInformationByHandle(file, nil, 0, nil, nil, &flags, &system[0], uint32(len(system))) == nil &&
		windows.UTF16ToString(system[:]) == "NTFS" && flags&windows.FILE_SUPPORTS_OPEN_BY_FILE_ID != 0
}
