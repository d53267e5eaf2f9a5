package client

// ReadOn adds pages to a list until it has want items, or all that it had when its first page was
// read. It reports whether they are all of that instant, as they are if the list has only been appended to.
func ReadOn(list *Result, want int64, next func(after uint64) (Result, error)) (steady bool, err error) {
	steady = true
	for list.More && len(list.Items) > 0 && int64(len(list.Items)) < want {
		page, err := next(list.Items[len(list.Items)-1].ID)
		if err != nil {
			return false, err
		}
		steady = steady && (page.Version == list.Version || page.Found && list.Mark != 0 && page.Mark == list.Mark)
		lacking := list.Number - int64(len(list.Items))
		list.Items = append(list.Items, page.Items[:max(0, min(lacking, int64(len(page.Items))))]...)
		list.More = page.More && len(page.Items) > 0 && int64(len(list.Items)) < list.Number
	}
	return steady, nil
}
