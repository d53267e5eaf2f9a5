package txn

// HeightOf is that of the block which gave out a version.
func HeightOf(version uint64) uint64 { return version >> stampBits }
