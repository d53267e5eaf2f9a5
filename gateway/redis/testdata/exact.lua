-- Each line is a script that must give what Redis gives, and not be refused.
local n = 0 local function f() n = 5 end pcall(error) f() return n
local b = 100 local function take(n) b = b - n end pcall(redis.call, 'lrange', KEYS[1], 'x', 1) take(30) return b
return {'a', 'b', ttl = tonumber('60')}
return (string.gsub('ada-l_1!', '[^%w-_]', ''))
return (string.gsub('a-b_9.d', '[^a-z0-9-_]', ''))
return string.match('web-01.example', '[a-z0-9-.]+')
return {pcall(redis.call, 'lrange', KEYS[1], 'x', 1)}
return {xpcall(function() redis.call('incrby', KEYS[1], 'x') end, function(e) return e.err end)}
local r = {} for k in pairs(redis.pcall('incrby', KEYS[1], 'x')) do r[#r + 1] = k end return r
math.randomseed(7) return {math.random(1e9), math.random(-5, 5), tostring(math.random())}
local t, n = {7, 8, 9}, 0 for k in next, t do n = n + 1 end for _, v in next, t do n = n + v end return n
local last = {name = 'first'} local first, new = last, {name = 'second'} last.next, last = new, new return first.next.name
local function fee(n) return n end local fee = function(n) if n > 10 then return fee(10) end return 2 * n end return fee(11)
local n = 0 for _, c in ipairs({4, 5}) do local a = ('3' or n) and false; for i = 1, 2 do n = n + 1 end end return n
return {tonumber('0x1f', 16), tonumber(10, 16), tostring(tonumber(redis.sha1hex('a'):sub(1, 16), 16)), tostring(0xffffffffffffffff)}
return {tostring(1 % 0.1), (1103515245 * 2147483647 + 12345) % 1000003, math.mod(-5, 3), table.maxn({[1700000000] = 1})}
return string.format('%.17g %.17g %.17g %.17g', 2^53, 10^-2, 10^15, 2^0.5)
local t = {} t[1000] = true return {#t, #{1, nil, 3}, #{1, nil, 3, nil}, #{n = 1, nil}}
local r = {} for k in pairs({a = 1, b = 2, c = 3, name = 4, id = 5, [('long'):rep(20)] = 6, [('x'):rep(33) .. 'y'] = 7}) do r[#r + 1] = k end return r
local n = 1 local function bump() n = n + 10 return 0 end return {n + bump(), n .. bump(), (true and n) + bump(), (n or 1) + bump()}
return {redis.error_reply('x'), redis.error_reply('-MINE y\r\n'), redis.error_reply(''), redis.status_reply('-a'), {err = 'A b\nc\0d'}}
return {select('#', pcall(error, {})), select('#', redis.log(redis.LOG_DEBUG, 'x')), tostring(('text').err), _VERSION}
local function depth(n) if n == 0 then return 0 end return 1 + depth(n - 1) end return depth(2000)
local r = {} for i = 0.1, 0.5, 0.3 do r[#r + 1] = string.format('%.17g', i) end return r
local goto = 1 return goto
