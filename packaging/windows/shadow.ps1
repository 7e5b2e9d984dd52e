# Makes a shadow copy of a volume and a link to it, or removes both. It must run elevated.
#
#   shadow.ps1 create|remove VOLUME LINK
param(
    [Parameter(Mandatory)][ValidateSet('create', 'remove')][string]$Action,
    [Parameter(Mandatory)][string]$Volume,
    [Parameter(Mandatory)][string]$Link
)
$ErrorActionPreference = 'Stop'
$record = "$Link.shadow"

# A job that was killed may have left last night's.
if (Test-Path -LiteralPath $record) {
    $id = (Get-Content -LiteralPath $record -Raw).Trim()
    Get-CimInstance Win32_ShadowCopy | Where-Object ID -eq $id | Remove-CimInstance
    Remove-Item -LiteralPath $record
}
# This removes the link alone, and fails for a folder that holds anything.
if ([IO.Directory]::Exists($Link)) { [IO.Directory]::Delete($Link) }

if ($Action -eq 'create') {
    $made = Invoke-CimMethod -ClassName Win32_ShadowCopy -MethodName Create -Arguments @{ Volume = $Volume }
    if ($made.ReturnValue -ne 0) { throw "cannot make a shadow copy of ${Volume}: error $($made.ReturnValue)" }
    Set-Content -LiteralPath $record $made.ShadowID
    $device = (Get-CimInstance Win32_ShadowCopy | Where-Object ID -eq $made.ShadowID).DeviceObject
    if (-not $device) { throw "the shadow copy of $Volume has gone" }
    cmd /d /c mklink /d $Link "$device\" | Out-Null
    if ($LASTEXITCODE -ne 0) { throw "cannot link $Link to $device" }
}
